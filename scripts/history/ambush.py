"""Faults that land just after a file's key, on the servers that hold it."""

from __future__ import annotations

import random
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from testnet import Network

from history import evidence
from history.judge import HEALING_SECONDS_MAX
from history.load import Load
from history.nemesis import Nemesis
from history.nodes import TestNodes
from history.record import Recorder
from history.timeline import COLUMNS, COPIES, GUARDS, HOUSES, Block, holders_in

FILE_BYTES = 2_000_000
POLL_SECONDS = 3

# Gets the holders of each of the file's blocks, and the fleet's size.
Aim = Callable[[list[set[str]], int], list[str]]


def busiest(blocks: list[set[str]], size: int) -> list[str]:
    """The tenth that hold most of the file."""
    counts = Counter(server for holders in blocks for server in holders)
    return [server for server, _ in counts.most_common(size // 10)]


def whole_blocks(blocks: list[set[str]], size: int) -> list[str]:
    """Every holder of some blocks, so that only parity is left of them."""
    servers = (it for holders in random.sample(blocks, len(blocks)) for it in holders)
    return list(dict.fromkeys(servers))[: size // 10]


def guards(_: list[set[str]], size: int) -> list[str]:
    return list(map(str, random.sample(range(GUARDS, size, len(HOUSES)), size // 10)))


def everyone(_: list[set[str]], size: int) -> list[str]:
    return list(map(str, range(size)))


@dataclass(frozen=True)
class Ambush:
    kind: str
    aim: Aim
    # None is for good. The grace period is 20 s.
    seconds: float | None


AMBUSHES = [
    Ambush("kill", busiest, 16),
    Ambush("freeze", busiest, 16),
    Ambush("wipe", busiest, 0),
    Ambush("wipe", whole_blocks, 0),
    Ambush("kill", guards, 16),
    Ambush("kill", everyone, 0),
    Ambush("kill", whole_blocks, None),
]


class Ambusher:
    def __init__(self, record: Recorder, net: Network, load: Load) -> None:
        self.record, self.net, self.load = record, net, load
        self.nemesis = Nemesis(record, TestNodes(net.dir, net.size))
        self.author = load.join_unlimited()
        self.reader = load.must_join("newsroom")

    def spring(self, ambush: Ambush) -> None:
        name = f"{ambush.kind} {ambush.aim.__name__}"
        document = self.load.publish(self.author, FILE_BYTES)
        if document is None:
            return  # The judge finds the failure in the record.
        reading = evidence.read_disks(self.record, self.net.dir, f"{name}: before")
        (stripes,) = evidence.stripes(self.net.dir, [document])
        blocks = [(it, column) for it in stripes or [] for column in range(COLUMNS)]
        holders = holders_in([reading])
        victims = list(
            map(int, ambush.aim([holders[it] for it in blocks], self.net.size))
        )
        self.nemesis.start(ambush.kind, "servers", victims)
        began = self.record.note("ambush", name=name, key=document.key)["end"]
        evidence.read_disks(self.record, self.net.dir, f"{name}: after")
        if ambush.aim is not everyone:
            self.load.fetch(self.reader, document)
        if ambush.seconds is not None:
            time.sleep(max(0, began + ambush.seconds - time.time()))
            self.nemesis.end(ambush.kind, "servers", victims)
        self.await_copies(name, blocks, victims * (ambush.seconds is None))

    def await_copies(self, name: str, blocks: list[Block], lost: list[int]) -> None:
        """Polls, so that the record shows when this file recovered, before the next fault."""
        start, gone = time.monotonic(), set(map(str, lost))
        while (waited := time.monotonic() - start) < HEALING_SECONDS_MAX:
            round_name = f"{name}: {waited:.1f} s"
            holders = holders_in(
                [evidence.read_disks(self.record, self.net.dir, round_name)]
            )
            if all(len(holders[it] - gone) >= COPIES for it in blocks):
                return
            time.sleep(max(POLL_SECONDS, waited / 10))
