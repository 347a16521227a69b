#!/usr/bin/env python3
"""Upgrades a network of real processes of an older version, and checks that nothing is lost.

    scripts/upgrade.py --old PROGRAM [--order random|changelog] [--seed 1] [--overfull]

The nodes restart one at a time, with pauses of several grace periods. Clients of both versions
keep trying to publish and post, and may fail. Whatever was confirmed must be there afterwards.
As soon as most stewards are upgraded they list a port speed, which no older node can read.
Needs `cargo build --release --bins --example evidence`. LANTERNSHELF names another build.
"""

from __future__ import annotations

import argparse
import filecmp
import json
import math
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from history.evidence import of_each, server_folders
from history.load import running
from testnet import (
    PROGRAM,
    Client,
    CommandError,
    Document,
    in_parallel,
    run,
    steward_status,
)

GRACE_SECONDS, WAIT_SECONDS_MAX = 5, 180
SERVERS, STEWARDS, REVOKED_GUARD = 15, 3, 12
REFUSED = "Publishes are refused, because the network is full"
PAUSES, PAUSE_SECONDS = 3, 4 * GRACE_SECONDS
# A fifth of the room must hold the 35 stripes that are written after the fill, which can overshoot by 9.
CAPACITY_MIB = 112
# Of the room that the old version gives publishes, which is four fifths of each disk. The first is
# four fifths of what this version gives them, and the second is more than all of it.
FULL_SHARE, OVERFULL_SHARE = 0.55, 0.8
PORTED_GUARD, PORT_BYTES = 0, 1_250_000_000
# The steady rate of that guard's new plan, in bytes a second.
PLAN_RATE = 113_960_113
STRIPE_BYTES, COLUMNS, STRIPE_COPIES = 512 << 10, 24, 72
# Each takes one stripe and one token.
MEMO_BYTES = 10_000
# A writer rests after a success, so that all its writes fit in the room that is left.
WRITES_MAX, REST_SECONDS = 6, 15
SAVER_TOKENS, SPENT_BEFORE = 6, 3
ROSTER_COLUMNS = ["card", "house", "operator", "points", "bandwidth", "standing"]
PASSPHRASE = "a lantern on the shelf"

Json = dict[str, Any]


def wait_until(is_done: Callable[[], bool]) -> bool:
    until = time.monotonic() + WAIT_SECONDS_MAX
    while time.monotonic() < until:
        with suppress(CommandError):
            if is_done():
                return True
        time.sleep(1)
    return False


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def works(command: Callable[[], object]) -> bool:
    try:
        command()
    except CommandError:
        return False
    return True


@dataclass
class Feed:
    secret: Path
    address: str
    confirmed: dict[str, int] = field(default_factory=dict)


class Fleet:
    """A test network that starts with the old program."""

    def __init__(self, old: str, cleanup: ExitStack) -> None:
        self.old, self.cleanup = old, cleanup
        scratch = tempfile.TemporaryDirectory(prefix="shelf")
        self.folder = Path(cleanup.enter_context(scratch))
        self.dir = self.folder / "net"
        options = ["--servers", SERVERS, "--grace", f"{GRACE_SECONDS}s"]
        self.testnet(old, "up", *options, "--capacity", f"{CAPACITY_MIB}MiB")
        cleanup.callback(self.testnet, PROGRAM, "down")
        self.servers = [it for it in range(SERVERS) if it != REVOKED_GUARD]

    def testnet(self, program: str, command: str, *words: object) -> str:
        return run("testnet", command, "--dir", self.dir, *words, program=program)

    def steward(self, program: str, index: int, *words: object) -> str:
        folder = self.dir / "stewards" / str(index)
        return run("steward", "--dir", folder, *words, program=program)

    def status(self, program: str, index: int, *flags: str) -> str:
        folder = self.dir / "stewards" / str(index)
        return steward_status(folder, *flags, program=program)

    def decide(self, *words: object) -> None:
        """A bare majority runs the command."""
        for index in range(STEWARDS // 2 + 1):
            self.steward(self.old, index, *words)

    def server(self, program: str, index: int) -> Json:
        words = ["--json", "--dir", self.dir / "servers" / str(index)]
        return dict(json.loads(run("server", "status", *words, program=program)))

    def census(self) -> Json:
        return dict(json.loads(self.testnet(PROGRAM, "census", "--json")))

    def copies(self, stripes: set[str] | None = None) -> set[tuple[str, str, int]]:
        """The server, stripe and column of each intact copy."""
        return {
            (server, stripe, column)
            for server, masks in of_each(server_folders(self.dir), "blocks").items()
            for stripe, mask in masks.items()
            for column in range(COLUMNS)
            if mask >> column & 1 and (stripes is None or stripe in stripes)
        }

    def decisions(self, program: str, index: int) -> Json:
        """What one steward says is in force."""
        status = json.loads(self.status(program, index, "--json"))
        rows = [[it[name] for name in ROSTER_COLUMNS] for it in status["servers"]]
        return {
            "roster": sorted(it for it in rows if it[-1] in ("present", "silent")),
            "fingerprint": status["fingerprint"],
            "front page": status["front_page"],
            "passes": sorted((it["id"], it["state"]) for it in status["passes"]),
            "grants": sorted(self.steward(program, index, "pass", "list").split()),
        }

    def used_share(self) -> float:
        """Of the room that publishes may take."""
        rows = in_parallel(partial(self.server, self.old), self.servers)
        used = sum(it["blocks"] for it in rows)
        room = sum(it["publish_room"] for it in rows if it["house"] != "guard")
        return float(used / (used + room))

    def new_pass(self, name: str, tokens: int) -> Path:
        path, size = self.folder / f"{name}.pass", f"{tokens * STRIPE_BYTES}B"
        self.testnet(self.old, "pass", "--allowance", size, "--output", path)
        return path

    def client(self, program: str, name: str) -> Client:
        client = Client(self.folder / name, program)
        self.cleanup.callback(works, partial(client.run, "client", "stop"))
        return client

    def start(self, client: Client, *flags: object, lane: str = "desk") -> Client:
        options = ["--network", self.dir / "network.toml", "--lane", lane]
        client.run("client", "start", *options, *flags)
        return client

    def approve(self, stewards: list[int], *flags: str) -> None:
        """These upgraded stewards approve the last application."""
        for index in stewards:
            number = json.loads(self.steward(PROGRAM, index, "queue", "--json"))[-1][
                "number"
            ]
            self.steward(PROGRAM, index, "approve", number, *flags)

    def list_port(self, stewards: list[int]) -> None:
        folder = self.dir / "servers" / str(PORTED_GUARD)
        settings = folder / "server.toml"
        lines = settings.read_text().splitlines()
        others = [it for it in lines if not it.startswith("bandwidth")]
        plan = ['bandwidth = "1000 TB/month"', 'port_speed = "10 Gbit/s"']
        settings.write_text("\n".join([*plan, *others, ""]))

        def is_listed() -> bool:
            run("server", "apply", "--dir", folder)
            self.approve(stewards)
            return True

        if not wait_until(is_listed):
            raise CommandError("the port speed was not approved")

    def add_holder(self, number: int, house: str) -> None:
        folder = self.dir / "servers" / str(number)
        address = f"127.0.0.1:{free_port()}"
        words = ["--network", self.dir / "network.toml", "--address", address]
        words += ["--operator", f"added{number}", "--capacity", f"{CAPACITY_MIB}MiB"]
        run("server", "init", "--dir", folder, *words)
        command = [PROGRAM, "server", "run", "--dir", str(folder)]
        server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.cleanup.callback(server.wait)
        self.cleanup.callback(server.kill)
        self.approve(list(range(STEWARDS)), "--house", house)

    def upgrade(self, order: str, rng: random.Random) -> None:
        servers = [[str(it)] for it in rng.sample(self.servers, len(self.servers))]
        stewards = [["--stewards", str(it)] for it in range(STEWARDS)]
        nodes = servers + stewards
        if order == "random":
            rng.shuffle(nodes)
        else:
            self.testnet(self.old, "fault", "kill", "--stewards", *range(STEWARDS))
        pauses = rng.sample(range(len(nodes) - 1), PAUSES)
        upgraded: list[int] = []
        for place, node in enumerate(nodes):
            if order == "random" or node in servers:
                self.testnet(PROGRAM, "fault", "kill", *node)
            self.testnet(PROGRAM, "fault", "restart", *node)
            print(f"upgraded {' '.join(node)}{', and pause' * (place in pauses)}")
            if node in stewards:
                upgraded.append(stewards.index(node))
                if len(upgraded) == STEWARDS // 2 + 1:
                    self.list_port(upgraded)
                    print("listed a port speed")
            time.sleep(PAUSE_SECONDS if place in pauses else 2)


class Check:
    """What was stored before and during the upgrade, and what is wrong with it afterwards."""

    def __init__(self, fleet: Fleet, is_overfull: bool) -> None:
        self.fleet = fleet
        self.is_overfull = is_overfull
        self.breaches: list[str] = []
        self.outcomes: Counter[str] = Counter()
        self.documents: list[Document] = []
        self.titles = count(1)
        self.unlimited = ["--pass", fleet.dir / "publish.pass"]

        desk = fleet.client(fleet.old, "desk")
        fleet.start(desk, *self.unlimited, lane="newsroom")
        self.documents += in_parallel(desk.publish, [0, MEMO_BYTES, 1_000_000])
        self.store_folder(desk)
        self.store_feeds(desk)
        self.store_tokens()
        self.store_decisions()
        while fleet.used_share() < (OVERFULL_SHARE if is_overfull else FULL_SHARE):
            self.documents += in_parallel(desk.publish, [3 * STRIPE_BYTES // 2] * 3)
        desk.run("client", "stop")
        self.keep_stories()
        self.decided = fleet.decisions(fleet.old, 0)
        # Its application for a port also says that it has no disk, which earns one point.
        ported = fleet.server(fleet.old, PORTED_GUARD)["id"]
        for row in self.decided["roster"]:
            if row[0].startswith(ported):
                row[ROSTER_COLUMNS.index("points")] = 1
                row[ROSTER_COLUMNS.index("bandwidth")] = PLAN_RATE
        self.copies = fleet.copies()
        self.stripes = {stripe for _, stripe, _ in self.copies}
        print(f"{fleet.used_share():.0%} full, with {len(self.stripes)} stripes")

    def expect(self, holds: bool, breach: str) -> None:
        if not holds:
            self.breaches.append(breach)
            print(f"BROKEN: {breach}")

    def publish(self, client: Client) -> None:
        self.documents.append(client.publish(MEMO_BYTES))

    def post(self, client: Client, feed: Feed) -> int:
        title = f"Story {next(self.titles)}"
        words = ["feed", "post", "--feed", feed.secret, "--title", title]
        feed.confirmed[title] = int(client.run(*words, stdin=self.documents[1].key))
        return feed.confirmed[title]

    def store_folder(self, desk: Client) -> None:
        self.source = self.fleet.folder / "leak"
        self.paths = ["memo.txt", "mail/1.eml", "mail/2024/ä b.bin"]
        for size, path in enumerate(self.paths):
            (self.source / path).parent.mkdir(parents=True, exist_ok=True)
            (self.source / path).write_bytes(random.randbytes(size * 300_000))
        self.folder_key = desk.run("publish", "--yes", self.source)

    def store_feeds(self, desk: Client) -> None:
        self.feeds: dict[str, Feed] = {}
        for name in ["quiet", "busy", "closed"]:
            secret = self.fleet.folder / f"{name}.feed"
            words = ["feed", "create", "--output", secret, "--name", name]
            self.feeds[name] = Feed(secret, run(*words, program=desk.program).strip())
        in_parallel(partial(self.post, desk), [*self.feeds.values()] * 2)
        closed = self.feeds["closed"].secret
        desk.run("feed", "close", "--feed", closed, "--after", 1, "--yes")

    def store_tokens(self) -> None:
        """A home spends half of its tokens. A copy of it was made before."""
        self.savers_pass = self.fleet.new_pass("saver", SAVER_TOKENS)
        saver = self.fleet.client(self.fleet.old, "saver")
        self.fleet.start(saver, "--pass", self.savers_pass)
        self.expect(tokens_left(saver) == SAVER_TOKENS, "the first draw failed")
        control = shutil.ignore_patterns("control")
        shutil.copytree(saver.home, self.fleet.folder / "copy", ignore=control)
        for _ in range(SPENT_BEFORE):
            self.publish(saver)
        saver.run("client", "stop")

    def store_decisions(self) -> None:
        fleet = self.fleet
        self.undrawn_pass = fleet.new_pass("undrawn", SAVER_TOKENS)
        self.writers_passes = [fleet.new_pass(it, 64) for it in ["old", "new"]]
        known = set(fleet.steward(fleet.old, 0, "pass", "list").split())
        self.stopped_pass = fleet.new_pass("stopped", SAVER_TOKENS)
        (grant,) = set(fleet.steward(fleet.old, 0, "pass", "list").split()) - known
        fleet.decide("pass", "stop", grant.partition(":")[0])
        fleet.decide("front-page", self.feeds["quiet"].address)
        fleet.decide("revoke", fleet.server(fleet.old, REVOKED_GUARD)["id"])
        fleet.testnet(fleet.old, "fault", "kill", REVOKED_GUARD)

    def keep_stories(self) -> None:
        keeper = self.fleet.start(self.fleet.client(self.fleet.old, "keeper"))
        keeper.run("keep", "--size", "4MiB", stdin=PASSPHRASE)
        keeper.run("follow", stdin=self.feeds["busy"].address)
        self.kept = [*self.feeds["quiet"].confirmed, *self.feeds["busy"].confirmed]
        has_all = wait_until(lambda: ready_titles(keeper) == set(self.kept))
        self.expect(has_all, "the old follower lacks stories")
        keeper.run("client", "stop")

    def write_until(self, stop: threading.Event, client: Client, own: Path) -> None:
        """A poster pays with tokens. A new client cannot start until it meets new servers."""
        name = client.home.name
        is_poster = name.endswith("poster")
        flags = ["--pass", own] if is_poster else self.unlimited
        while not stop.wait(1) and self.outcomes[f"{name}: confirmed"] < WRITES_MAX:
            try:
                if not works(partial(client.run, "client", "status")):
                    self.fleet.start(client, *flags)
                if is_poster:
                    self.post(client, self.feeds["busy"])
                else:
                    self.publish(client)
            except CommandError as error:
                self.outcomes[f"{name}: {error}"] += 1
            else:
                self.outcomes[f"{name}: confirmed"] += 1
                stop.wait(REST_SECONDS)

    def upgrade_amid_writes(self, order: str, seed: int) -> None:
        fleet = self.fleet
        versions = zip(["old", "new"], [fleet.old, PROGRAM], self.writers_passes)
        writers = {
            fleet.client(program, f"{version}-{role}"): own
            for version, program, own in versions
            for role in ["publisher", "poster"]
        }
        jobs = [partial(self.write_until, client=it, own=writers[it]) for it in writers]
        with running(*jobs):
            # The old poster must draw its tokens before the stewards go.
            wait_until(lambda: self.outcomes["old-poster: confirmed"] > 0)
            fleet.upgrade(order, random.Random(seed))
            if not self.is_overfull:
                has_posted = wait_until(
                    lambda: self.outcomes["new-poster: confirmed"] > 0
                )
                self.expect(has_posted, "no new client could post after the upgrade")
        for client in writers:
            works(partial(client.run, "client", "stop"))
        for outcome, times in sorted(self.outcomes.items()):
            print(f"{times} times {outcome}")

    def check_decisions(self) -> None:
        for index in range(STEWARDS):
            now = partial(self.fleet.decisions, PROGRAM, index)
            wait_until(partial(lambda now: bool(now() == self.decided), now))
            for name, value in now().items():
                was = self.decided[name]
                self.expect(value == was, f"steward {index}: {name} {was} is {value}")

    def check_port(self) -> None:
        for index in range(STEWARDS):
            status = json.loads(self.fleet.status(PROGRAM, index, "--json"))
            ports = [
                it["port"] for it in status["servers"] if it["port"] != it["bandwidth"]
            ]
            self.expect(
                ports == [PORT_BYTES], f"steward {index} lists the ports {ports}"
            )

    def check_advice(self) -> None:
        """Only an overfull network is told what to add. That, and two disks more, must do."""
        self.expect_problems([REFUSED] if self.is_overfull else [])
        status = self.fleet.status(PROGRAM, 0)
        advice = re.search(r"The holders are .* add over ([\d.]+) MiB.*", status)
        self.expect(bool(advice) == self.is_overfull, f"the status was {status}")
        if not advice:
            return
        print(advice[0])
        for added in range(math.ceil(float(advice[1]) / CAPACITY_MIB) + 2):
            self.fleet.add_holder(SERVERS + added, ["middle", "courier"][added % 2])
        wait_until(lambda: "new       " in self.fleet.status(PROGRAM, 0))
        has_settled = wait_until(
            lambda: "new       " not in self.fleet.status(PROGRAM, 0)
        )
        self.expect(has_settled, "the added holders did not settle")
        self.expect_problems([])

    def expect_problems(self, wanted: list[str]) -> None:
        def found() -> list[object]:
            said = (self.fleet.status(PROGRAM, it, "--json") for it in range(STEWARDS))
            return [json.loads(it)["problems"] for it in said]

        is_so = wait_until(lambda: found() == [wanted] * STEWARDS)
        self.expect(is_so, f"the stewards' problems are {found()}")

    def check_blocks(self, order: str) -> None:
        """Old stewards that run take upgraded servers for lost, so copies may come and go."""
        fleet = self.fleet
        wait_until(lambda: fleet.copies(self.stripes) == self.copies)
        moved = len(fleet.copies(self.stripes) ^ self.copies)
        self.expect(not moved, f"{moved} copies are missing or in a new place")
        is_whole = wait_until(lambda: fleet.census()["under_replicated"] == 0)
        census = fleet.census()
        self.expect(is_whole and not census["missing"], f"copies lack: {census}")
        statuses = [fleet.server(PROGRAM, it) for it in fleet.servers]
        sent = sum(it["metrics"]["holder_repaired_blocks_total"] for it in statuses)
        written = (census["stripes"] - len(self.stripes)) * STRIPE_COPIES
        print(f"{written} copies were written, and upgraded servers repaired {sent}")
        self.expect(order == "random" or sent <= written, "the upgrade caused repair")

    def check_feeds(self) -> None:
        """The homes of the old writers go on, with the new program."""
        poster = self.fleet.start(self.fleet.client(PROGRAM, "old-poster"))
        for name in ["quiet", "busy"]:
            last = max(self.feeds[name].confirmed.values())
            number = self.post(poster, self.feeds[name])
            # A post that was not confirmed may have taken a number too.
            is_next = number == last + 1 if name == "quiet" else number > last
            self.expect(is_next, f"the {name} feed went from {last} to {number}")
        is_open = works(partial(self.post, poster, self.feeds["closed"]))
        self.expect(not is_open, "the closed feed took a post")

        reader = self.fleet.start(self.fleet.client(PROGRAM, "follower"))
        for name in ["busy", "closed"]:
            reader.run("follow", stdin=self.feeds[name].address)
        due = {
            (name, title, number)
            for name, feed in self.feeds.items()
            for title, number in feed.confirmed.items()
            if name != "closed" or number == 1
        }

        def standing() -> set[tuple[str, str, int]]:
            rows = json.loads(reader.run("stories", "--json"))
            rows = [it for it in rows if not it["disowned"]]
            return {(it["feed"], it["title"], it["number"]) for it in rows}

        wait_until(lambda: standing() >= due)
        self.expect(standing() >= due, f"a new follower lacks {due - standing()}")
        disowned = {it for it in standing() - due if it[0] == "closed"}
        self.expect(not disowned, f"{disowned} stands again")

    def check_kept_stories(self) -> None:
        keeper = self.fleet.client(PROGRAM, "keeper")
        keeper.run("client", "start", "--offline")
        keeper.run("keep", stdin=PASSPHRASE)
        self.expect(ready_titles(keeper) == set(self.kept), "kept stories are lost")
        self.expect(keeper.fetch(self.documents[1]) == "exact", "a kept story is wrong")

    def check_tokens(self) -> None:
        homes = [
            ("saver", self.savers_pass, SAVER_TOKENS - SPENT_BEFORE),
            ("copy", self.savers_pass, 0),
            ("second-home", self.savers_pass, 0),
            ("stopped", self.stopped_pass, 0),
            ("undrawn", self.undrawn_pass, SAVER_TOKENS),
        ]
        for name, own, due in homes:
            client = self.fleet.start(self.fleet.client(PROGRAM, name), "--pass", own)
            left, stored = tokens_left(client), 0
            refusal = ""
            while stored <= due and not refusal:
                try:
                    self.publish(client)
                    stored += 1
                except CommandError as error:
                    refusal = f": {error}"
            breach = f"{name} had {left}, stored {stored}, not {due}{refusal}"
            self.expect(stored == due, breach)
            client.run("client", "stop")

    def check_files(self) -> None:
        reader = self.fleet.client(PROGRAM, "desk")
        self.fleet.start(reader, lane="newsroom")
        outcomes = reader.fetch_all(self.documents)
        self.expect(outcomes.keys() == {"exact"}, f"the fetches were {outcomes}")
        fetched = self.fleet.folder / "fetched"
        reader.run("fetch", "--output", fetched, stdin=self.folder_key)
        same, _, _ = filecmp.cmpfiles(self.source, fetched, self.paths, shallow=False)
        self.expect(same == self.paths, "the folder differs")
        print(f"{len(self.documents)} files and a folder were read back")


def ready_titles(client: Client) -> set[str]:
    rows = json.loads(client.run("stories", "--json"))
    return {it["title"] for it in rows if it["ready"]}


def tokens_left(client: Client) -> int:
    def allowance() -> Json:
        return dict(json.loads(client.run("client", "allowance", "--json")))

    wait_until(lambda: allowance()["supply"] != "drawing")
    return int(allowance()["left_bytes"] // STRIPE_BYTES)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--old", required=True, help="the program of version 0.5 to 0.7"
    )
    parser.add_argument("--order", choices=["random", "changelog"], default="random")
    parser.add_argument("--seed", type=int, default=1, help="picks the order")
    parser.add_argument(
        "--overfull",
        action="store_true",
        help="start fuller than publishes may now fill",
    )
    options = parser.parse_args()
    with ExitStack() as cleanup:
        check = Check(Fleet(options.old, cleanup), options.overfull)
        check.upgrade_amid_writes(options.order, options.seed)
        steps: list[Callable[[], None]] = [
            check.check_decisions,
            partial(check.check_blocks, options.order),
            check.check_port,
            check.check_advice,
            check.check_feeds,
            check.check_kept_stories,
            check.check_tokens,
            check.check_files,
        ]
        for step in steps:
            try:
                step()
            except CommandError as error:
                check.expect(False, f"a command failed: {error}")
    print(f"{len(check.breaches)} promises were broken")
    return int(bool(check.breaches))


if __name__ == "__main__":
    sys.exit(main())
