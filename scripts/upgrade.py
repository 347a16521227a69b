#!/usr/bin/env python3
"""Upgrades a loaded network of real 0.3 or 0.4 processes, one at a time and in a random order.

    scripts/upgrade.py --old PROGRAM [--servers 30] [--seed 1] [--no-pause]

Clients of both versions read, follow, pay and post throughout. One holder is down during the
upgrade, and comes back late with the old program, which one of the three stewards keeps until
then. New readers come with a fast start before, midway and after. Midway, some lose a guard and
get one of the other version. The script fails if a promise is broken.
"""

from __future__ import annotations

import argparse
import hashlib
import json
import math
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from typing import Any

from history.load import Job, running
from testnet import PROGRAM, Client, CommandError, Document, in_parallel, run

GRACE_SECONDS = 10
STRIPE_BYTES = 512 << 10
FETCH_SECONDS_MAX, WAIT_SECONDS_MAX = 60, 300
FILE_SIZES = [10_000, 100_000, 400_000, 1_000_000] * 3
# Every write stores one stripe.
MEMO_BYTES = 10_000
ALLOWANCE_TOKENS = 256
# The old payer spends all of these in the end. A balance still counts tokens that 0.3 has spoiled.
OLD_PAYER_TOKENS = 48
# The pass whose home is copied. Its owner spends most of it before the upgrade.
COPIED_TOKENS, SPENT_BEFORE = 24, 18
LATE_SERVER, LATE_STEWARD = 1, 2
VISITORS_MAX = 60

Json = dict[str, Any]


@dataclass
class Outcomes:
    """When one client's commands succeeded, and why the others failed."""

    successes: list[float] = field(default_factory=list)
    errors: Counter[str] = field(default_factory=Counter)
    slowest: float = 0

    def attempt(self, command: Callable[[], object]) -> bool:
        start = time.monotonic()
        try:
            command()
        except CommandError as error:
            self.errors[str(error)] += 1
            return False
        self.successes.append(time.monotonic())
        self.slowest = max(self.slowest, time.monotonic() - start)
        return True

    def repeat(self, command: Callable[[], object], rest_seconds: float) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(rest_seconds):
                self.attempt(command)

        return job

    def longest_gap(self, start: float, end: float) -> float:
        times = [start, *(it for it in self.successes if start < it < end), end]
        return max(later - earlier for earlier, later in pairwise(times))


def wait_for(what: str, is_done: Callable[[], bool]) -> None:
    until = time.monotonic() + WAIT_SECONDS_MAX
    while not is_done():
        if time.monotonic() > until:
            raise TimeoutError(f"waited {WAIT_SECONDS_MAX} s until {what}")
        time.sleep(0.5)


class Fleet:
    """A test network that starts with the old program, and its clients."""

    def __init__(self, old: str, servers: int, cleanup: ExitStack) -> None:
        self.programs = {"old": old, "new": PROGRAM}
        self.is_from_0_3 = run("--version", program=old).split()[1].startswith("0.3.")
        self.servers, self.cleanup = servers, cleanup
        scratch = tempfile.TemporaryDirectory(prefix="shelf")
        self.folder = Path(cleanup.enter_context(scratch))
        self.dir = self.folder / "net"
        options = ["--servers", servers, "--grace", f"{GRACE_SECONDS}s"]
        self.testnet("old", "up", *options, "--capacity", "80MiB")
        cleanup.callback(self.testnet, "new", "down")
        self.upgraded: set[int] = set()
        self.index_of = {self.id_of(it): it for it in range(0, servers, 3)}

    def id_of(self, server: int) -> str:
        folder = self.dir / "servers" / str(server)
        words = ["server", "status", "--json", "--dir", folder]
        return str(json.loads(run(*words, program=self.programs["old"]))["id"])

    def version_of(self, server: int) -> str:
        return "new" if server in self.upgraded else "old"

    def testnet(self, version: str, command: str, *words: object) -> None:
        program = self.programs[version]
        run("testnet", command, "--dir", self.dir, *words, program=program)

    def restart(self, version: str, role: str, index: int) -> None:
        flags = ["--stewards"] * (role == "steward")
        for fault in ["kill", "restart"]:
            self.testnet(version, "fault", *flags, fault, index)
        if role == "server" and version == "new":
            self.upgraded.add(index)

    def status(self, version: str = "new", steward: int = 0) -> Json:
        """The command prints it even when it fails, as it does while a steward is down."""
        folder = str(self.dir / "stewards" / str(steward))
        words = [self.programs[version], "steward", "status", "--json", "--dir", folder]
        done = subprocess.run(words, capture_output=True, check=False)
        return dict(json.loads(done.stdout or "{}"))

    def present(self, version: str = "new", steward: int = 0) -> int:
        servers = self.status(version, steward).get("servers", [])
        return sum(it["standing"] == "present" for it in servers)

    def guards(self, client: Client) -> list[int]:
        """The indexes of the client's guards, the active one first."""
        saved = client.home / "saved-guards.toml"
        wait_for("the guards are saved", saved.exists)
        ids = tomllib.loads(saved.read_text())["direct"]
        return [self.index_of[it] for it in ids]

    def new_pass(self, name: str, tokens: int) -> Path:
        path = self.folder / f"{name}.pass"
        size = tokens * STRIPE_BYTES
        self.testnet("old", "pass", "--allowance", f"{size}B", "--output", path)
        return path

    def start(
        self, version: str, name: str, publish_pass: Path | None, lane: str = "desk"
    ) -> Client:
        client = Client(self.folder / name, self.programs[version])
        options = ["--network", self.dir / "network.toml", "--lane", lane]
        options += ["--pass", publish_pass] if publish_pass else []
        options += ["--no-steady"] if version == "new" or not self.is_from_0_3 else []
        client.run("client", "start", *options)
        self.cleanup.callback(self.stop, client)
        if publish_pass and publish_pass.parent == self.folder:
            wait_for("a draw ends", lambda: allowance(client)["supply"] != "drawing")
        return client

    def stop(self, client: Client) -> None:
        # A home that has been upgraded is stopped by the newer program.
        with suppress(CommandError):
            client.run("client", "stop")


def allowance(client: Client) -> Json:
    return dict(json.loads(client.run("client", "allowance", "--json")))


class Workload:
    """Clients of both versions, and what they saw."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.outcomes: defaultdict[str, Outcomes] = defaultdict(Outcomes)
        self.breaches: list[str] = []
        self.posts: dict[str, int] = {}
        self.titles_seen: defaultdict[int, set[str]] = defaultdict(set)
        self.post_numbers = count()

        versions = list(fleet.programs)
        unlimited = fleet.dir / "publish.pass"
        self.passes = {
            name: fleet.new_pass(name.replace(" ", ""), ALLOWANCE_TOKENS)
            for name in ["payer new", "poster old", "poster new"]
        }
        self.passes["payer old"] = fleet.new_pass("payerold", OLD_PAYER_TOKENS)
        self.passes["owner old"] = fleet.new_pass("copied", COPIED_TOKENS)
        self.passes |= {f"unlimited {it}": unlimited for it in versions}
        readers = [f"{it} {v}" for it in ["reader", "follower"] for v in versions]
        names = [*self.passes, *readers]
        self.clients = dict(zip(names, in_parallel(self.start, names), strict=True))
        self.documents = in_parallel(self.clients["unlimited old"].publish, FILE_SIZES)
        # No server is upgraded yet, and a pass with no limit must work all the same.
        self.publish("unlimited new")

        self.secret = fleet.folder / "news.feed"
        words = ["feed", "create", "--output", self.secret, "--name", "News"]
        address = run(*words, program=fleet.programs["old"])
        self.outcomes["poster old"].attempt(lambda: self.post("poster old"))
        for version in versions:
            self.clients[f"follower {version}"].run("follow", stdin=address)
        self.copy_the_owners_home()

    def start(self, name: str, version: str | None = None) -> Client:
        version = version or name.split()[1]
        return self.fleet.start(version, name, self.passes.get(name))

    def copy_the_owners_home(self) -> None:
        owner = self.clients["owner old"]
        owner.run("client", "stop")
        for name in ["thief old", "thief new"]:
            socket = shutil.ignore_patterns("control")
            shutil.copytree(owner.home, self.fleet.folder / name, ignore=socket)
            self.passes[name] = self.passes["owner old"]
        self.start("owner old")
        for _ in range(SPENT_BEFORE):
            self.outcomes["owner old"].attempt(lambda: self.publish("owner old"))
        self.clients["thief old"] = self.start("thief old")

    def publish(self, name: str) -> None:
        """A file that failed is tried again, so that its token can still pay for it."""
        path = self.fleet.folder / f"{name}.memo"
        if not path.exists():
            path.write_bytes(random.randbytes(MEMO_BYTES))
        key = self.clients[name].run("publish", "--yes", path).strip()
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        self.documents.append(Document(key, MEMO_BYTES, digest))
        path.unlink()

    def post(self, name: str) -> None:
        title = f"Story {next(self.post_numbers)}"
        words = ["feed", "post", "--feed", self.secret, "--title", title]
        story = random.choice(self.documents)
        self.posts[title] = int(self.clients[name].run(*words, stdin=story.key))

    def fetch(self, name: str, document: Document) -> None:
        start = time.monotonic()
        outcome = self.clients[name].fetch(document)
        seconds = time.monotonic() - start
        if outcome != "exact" or seconds > FETCH_SECONDS_MAX:
            self.breaches.append(f"{name}: a fetch was {outcome} after {seconds:.0f} s")

    def stories(self, name: str) -> dict[str, Json]:
        """Notes what a follower lists, and opens one story that is ready."""
        rows = json.loads(self.clients[name].run("stories", "--json"))
        for row in rows:
            self.titles_seen[row["number"]].add(row["title"])
            if row["forked"]:
                self.breaches.append(f"{name}: entry {row['number']} is forked")
        ready = {row["key"] for row in rows if row["ready"]}
        if stories := [it for it in self.documents if it.key in ready]:
            self.fetch(name, random.choice(stories))
        return {row["title"]: row for row in rows}

    def job(self, name: str) -> Job:
        commands: dict[str, tuple[Callable[[], object], float]] = {
            "reader": (lambda: self.fetch(name, random.choice(self.documents)), 0.3),
            "follower": (lambda: self.stories(name), 2),
            "poster": (lambda: self.post(name), 3),
        }
        default = (lambda: self.publish(name), 6)
        return self.outcomes[name].repeat(*commands.get(name.split()[0], default))

    def visit(self, version: str = "new") -> str:
        """Starts a new reader, with a fast start if it can have one, and returns its name."""
        name = f"visitor {version} {len(self.clients)}"
        self.clients[name] = self.fleet.start(version, name, None, "reader")
        return name

    def fetch_and_leave(self, name: str, what: str) -> None:
        start = time.monotonic()
        self.fetch(name, self.documents[FILE_SIZES.index(max(FILE_SIZES))])
        status = json.loads(self.clients[name].run("client", "status", "--json"))
        pace = "fast" if status.get("fast_seconds_left") else "steady"
        print(f"{what}: 1 MB in {time.monotonic() - start:.1f} s, then {pace}")
        self.clients[name].run("client", "stop")

    def change_guard(self, version: str, old: str, new: str) -> None:
        """Kills a reader's guard in mid-fetch, where the next guard has the other version."""
        for _ in range(VISITORS_MAX):
            name = self.visit(version)
            guards = self.fleet.guards(self.clients[name])[:2]
            if [self.fleet.version_of(it) for it in guards] == [old, new]:
                break
            self.clients[name].run("client", "stop")
        else:
            raise TimeoutError(f"no reader's first two guards are {old} and {new}")
        # A fast link takes a moment to come up.
        time.sleep(3)
        kill = threading.Timer(
            0.3, self.fleet.testnet, [old, "fault", "kill", guards[0]]
        )
        kill.start()
        self.fetch_and_leave(name, f"{version} reader, from {old} guard to {new} guard")
        kill.join()
        self.fleet.restart(old, "server", guards[0])
        wait_for("it is back", lambda: self.fleet.present() == self.fleet.servers - 1)

    def try_mixed_servers(self) -> None:
        visitors = [self.visit() for _ in range(6)]

        def fetch(name: str) -> None:
            guard = self.fleet.version_of(self.fleet.guards(self.clients[name])[0])
            self.fetch_and_leave(
                name, f"a new reader on mixed servers, whose guard is {guard}"
            )

        in_parallel(fetch, visitors)
        for version in self.fleet.programs:
            self.change_guard(version, "old", "new")
            self.change_guard(version, "new", "old")

    def has_written_since(self, moment: float) -> bool:
        names = ["payer new", "poster new"]
        return all(max(self.outcomes[it].successes, default=0) > moment for it in names)

    def upgrade_reporters(self) -> None:
        """Their homes work with the new program, and no copy of one finds a token to reuse."""
        for name in ["payer old", "poster old", "owner old"]:
            self.clients[name].run("client", "stop")
            self.clients[name] = self.start(name, "new")
        for name, write in [("poster old", self.post), ("payer old", self.publish)]:
            if not self.outcomes[name].attempt(partial(write, name)):
                self.breaches.append(f"{name} cannot write after its own upgrade")
        self.clients["thief new"] = self.start("thief new")
        for name in ["thief new", "owner old", "payer old"]:
            self.spend_all(name)

    def spend_all(self, name: str) -> None:
        for _ in range(max(COPIED_TOKENS, OLD_PAYER_TOKENS)):
            if not self.outcomes[name].attempt(lambda: self.publish(name)):
                return

    def check_tokens(self) -> None:
        sharers = ["owner old", "thief old", "thief new"]
        stored = sum(len(self.outcomes[it].successes) for it in sharers)
        print(f"three copies of a home with {COPIED_TOKENS} tokens stored {stored}")
        if not SPENT_BEFORE <= stored <= COPIED_TOKENS:
            self.breaches.append(f"{COPIED_TOKENS} tokens paid for {stored} stripes")
        stored = len(self.outcomes["payer old"].successes)
        print(f"payer old stored {stored} stripes with all {OLD_PAYER_TOKENS} tokens")
        for name in ["payer new", "poster old", "poster new"]:
            left = allowance(self.clients[name])["left_bytes"] // STRIPE_BYTES
            stored = len(self.outcomes[name].successes)
            print(f"{name} paid {ALLOWANCE_TOKENS - left} tokens for {stored} writes")
            # One more may be held for the file that failed last, and R24 excuses one in a hundred.
            pending = (self.fleet.folder / f"{name}.memo").exists()
            due = range(stored, stored + pending + math.ceil(stored / 100) + 1)
            if name == "payer new" and ALLOWANCE_TOKENS - left not in due:
                self.breaches.append(f"{name} did not pay one token for each file")

    def check_feed(self) -> None:
        for name in ["follower old", "follower new"]:
            self.await_posts(name)
        for title, number in self.posts.items():
            if self.titles_seen[number] != {title}:
                self.breaches.append(f"entry {number} was {self.titles_seen[number]}")
        print(f"both followers have all {len(self.posts)} confirmed posts")

    def await_posts(self, name: str) -> None:
        def has_all() -> bool:
            ready = {it for it, row in self.stories(name).items() if row["ready"]}
            return ready >= self.posts.keys()

        wait_for(f"{name} has every post", has_all)

    def read_back(self, name: str) -> None:
        in_parallel(lambda document: self.fetch(name, document), self.documents)


def upgrade(fleet: Fleet, work: Workload, options: argparse.Namespace) -> None:
    """Restarts all but two nodes with the new program, and waits until writes are taken again."""
    fleet.testnet("old", "fault", "kill", LATE_SERVER)
    wait_for("the stopped server is dropped", lambda: fleet.present() < fleet.servers)
    nodes = [("server", it) for it in range(fleet.servers) if it != LATE_SERVER]
    nodes += [("steward", it) for it in range(LATE_STEWARD)]
    random.Random(options.seed).shuffle(nodes)
    work.fetch_and_leave(work.visit(), "a new reader on old servers")
    start, paused = time.monotonic(), 0.0
    for role, index in nodes:
        time.sleep(options.rest)
        fleet.restart("new", role, index)
        guards = fleet.index_of.values()
        is_midway = len(fleet.upgraded.intersection(guards)) == len(guards) // 2
        if is_midway and not paused and not options.no_pause:
            pause = time.monotonic()
            work.try_mixed_servers()
            paused = time.monotonic() - pause
    restarted = time.monotonic()
    wait_for("the network switches", lambda: fleet.status().get("switched_over", False))
    switched = time.monotonic()
    wait_for("writes are taken", lambda: work.has_written_since(restarted))
    end = time.monotonic()
    print(f"{len(nodes)} restarts took {restarted - start:.0f} s")
    print(f"{paused:.0f} s of that was a pause for new readers")
    print(f"switched over at most {switched - restarted:.0f} s after the last")
    for role in ["unlimited", "payer", "poster"]:
        both = [work.outcomes[f"{role} {it}"].successes for it in fleet.programs]
        gap = Outcomes(sorted(both[0] + both[1])).longest_gap(start, end)
        print(f"longest time in which no {role} of either version wrote: {gap:.0f} s")
    print(f"writes were back {end - restarted:.0f} s after the last restart")
    work.fetch_and_leave(work.visit(), "a new reader on new servers")


def bring_back_late_server(fleet: Fleet, work: Workload) -> None:
    fleet.testnet("old", "fault", "restart", LATE_SERVER)
    time.sleep(3 * GRACE_SECONDS)
    if fleet.is_from_0_3:
        servers = fleet.status()["servers"]
        old = [it["standing"] for it in servers if "older" in str(it["version"])]
        if old != ["silent"]:
            work.breaches.append(f"the server that came back with 0.3 is {old}")
    else:
        wait_for("it serves as it is", lambda: fleet.present() == fleet.servers)
    fleet.restart("new", "server", LATE_SERVER)
    wait_for("it is taken back", lambda: fleet.present() == fleet.servers)
    # That takes a second vote, so the old steward has accepted a list that switches over.
    wait_for(
        "the old steward agrees",
        lambda: fleet.present("old", LATE_STEWARD) == fleet.servers,
    )
    fleet.restart("new", "steward", LATE_STEWARD)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--old", required=True, help="the program of version 0.3 or 0.4"
    )
    parser.add_argument("--servers", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1, help="picks the order")
    parser.add_argument(
        "--rest", type=float, default=3, help="seconds between restarts"
    )
    parser.add_argument("--no-pause", action="store_true", help="no readers midway")
    options = parser.parse_args()
    with ExitStack() as cleanup:
        fleet = Fleet(options.old, options.servers, cleanup)
        work = Workload(fleet)
        with running(*map(work.job, work.clients)):
            upgrade(fleet, work, options)
            bring_back_late_server(fleet, work)
        work.upgrade_reporters()
        work.check_tokens()
        work.check_feed()
        in_parallel(work.read_back, ["reader old", "reader new"])
    for name, it in sorted(work.outcomes.items()):
        print(f"{name}: {len(it.successes)} done, the slowest in {it.slowest:.1f} s")
        for error, times in it.errors.most_common():
            print(f"    {times} times: {error}")
    for breach in work.breaches:
        print(f"BROKEN: {breach}")
    return int(bool(work.breaches))


if __name__ == "__main__":
    sys.exit(main())
