"""What is done to a fleet as a whole: restoring, adding, aimed raids and the loss of a zone."""

from __future__ import annotations

import ipaddress
import json
import os
import shutil
import signal
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress

from testnet import Network, in_parallel, run

from history import evidence, nodes
from history.load import HUNG_SECONDS, Load, attempt
from history.nemesis import STEWARDS, Nemesis
from history.timeline import GUARDS, house_of, zone_of

HOUSE_NAMES = ["guard", "middle", "courier"]
BACKED_UP = {"identity.key", "steward.toml", "network.toml", "steward.log"}
# One more than parity makes up for.
AIMED_COLUMNS = 9
AIMED_BYTES, AIMED_SECONDS = 500_000, 30
# New nodes' addresses lie this far past the founders'.
OFFSETS = {"servers": 10, "stewards": 40}


class Siege:
    def __init__(self, net: Network, load: Load, zones: int) -> None:
        self.net, self.load, self.record, self.zones = net, load, load.record, zones
        self.nodes = nodes.Nodes(net.dir, net.size)
        self.nemesis = Nemesis(self.record, self.nodes)
        self.size = net.size

    def await_chore(self, what: str, try_it: Callable[[], str | None]) -> None:
        start = time.time()
        while (error := try_it()) is not None and time.time() < start + HUNG_SECONDS:
            time.sleep(1)
        self.record.note("chore", start, client=what, error=error)

    def trouble(self, role: str, index: int) -> str | None:
        """What its operator is told is wrong."""
        folder = self.nodes.folder(role, index)
        return attempt(role.removesuffix("s"), "status", "--dir", folder)[1]

    def restore_steward(self, index: int) -> None:
        """From the three files that its guide says to back up."""
        self.nemesis.start("kill", "stewards", [index])
        time.sleep(1)
        for it in self.nodes.folder("stewards", index).iterdir():
            if it.name not in BACKED_UP:
                shutil.rmtree(it) if it.is_dir() else it.unlink()
        self.nemesis.end("kill", "stewards", [index])
        what = f"restored steward {index}"
        self.await_chore(what, lambda: self.trouble("stewards", index))

    def make(self, role: str, index: int, *options: object) -> list[str]:
        """Starts a new node, and returns its card."""
        plan = tomllib.loads((self.net.dir / "testnet.toml").read_text())
        host, port = plan["first"].split(":")
        step = OFFSETS[role] + index + self.net.size * (role == "stewards")
        address = f"{ipaddress.ip_address(host) + step}:{int(port) + step}"
        folder = self.nodes.folder(role, index)
        options += ("--dir", folder, "--address", address, "--listen", address)
        with evidence.DISKS:
            card = run(role.removesuffix("s"), "init", *options).split()
            shutil.copy(self.net.dir / "network.toml", folder)
            self.net.cleanup.callback(self.end, role, index)
            nodes.start(folder)
        return card

    def end(self, role: str, index: int) -> None:
        with suppress(OSError, RuntimeError):
            os.kill(self.nodes.pid(role, index), signal.SIGKILL)

    def decide(self, *words: object) -> None:
        for index in STEWARDS[1:]:
            run("steward", *words, "--dir", self.nodes.folder("stewards", index))

    def add_servers(self, count: int, capacity: str) -> None:
        def await_admission(index: int) -> None:
            what = f"added server {index}"
            self.await_chore(what, lambda: self.trouble("servers", index))

        added = range(self.size, self.size + count)
        for index in added:
            house, zone = house_of(str(index)), zone_of(str(index), self.zones)
            disk = ["--capacity", capacity] * (house != GUARDS)
            terms = ["--house", HOUSE_NAMES[house], "--operator", f"added{index}"]
            network = "--network", self.net.dir / "network.toml"
            card = self.make("servers", index, *network, *disk)
            self.decide("admit", *card, *terms, "--zone", f"zone{zone}")
        self.size += count
        in_parallel(await_admission, added)

    def add_steward(self) -> None:
        index = len(STEWARDS)
        self.decide("change", "add", *self.make("stewards", index))
        self.await_chore("added steward", lambda: self.trouble("stewards", index))

    def aim(self, kind: str, stripe: int) -> None:
        """Takes the public holders of nine columns, as anyone with the key could."""
        author = self.load.join_unlimited()
        document = self.load.publish(author, AIMED_BYTES, is_listed=False)
        if document is None:
            return  # The judge finds the failure in the record.
        words = ["testnet", "holders", "--dir", self.net.dir, "--home", author.home]
        first, *others = json.loads(run(*words, stdin=document.key))[stripe]
        self.load.leave(author)
        taken = set(first)
        for _ in range(AIMED_COLUMNS - 1):
            others.sort(key=lambda it: len(taken.intersection(it)))
            taken.update(others.pop())
        evidence.read_disks(self.record, self.net.dir, f"before an aimed {kind}")
        self.nemesis.start(kind, "servers", sorted(taken))
        start = time.time()
        if visitor := self.load.join("reader", is_fast=True):
            self.load.fetch(visitor, document)
            self.load.leave(visitor)
        self.load.documents.append(document)
        time.sleep(max(0, start + AIMED_SECONDS - time.time()))
        self.record.note("aimed", start, key=document.key, taken=len(taken))
        self.nemesis.end(kind, "servers", sorted(taken))

    def lose_zone(self) -> list[int]:
        """With one steward, for good. Returns the half that went silently."""
        lost = [it for it in range(self.size) if zone_of(str(it), self.zones) == 0]
        self.nemesis.start("kill", "stewards", STEWARDS[:1])
        self.nemesis.start("freeze", "servers", lost[::2])
        self.nemesis.start("kill", "servers", lost[1::2])
        return lost[::2]
