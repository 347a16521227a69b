"""Breaks and mends the servers and stewards of a test network, and records what it does."""

from __future__ import annotations

import os
import random
import shutil
from collections.abc import Iterable
from pathlib import Path

from testnet import in_parallel

from history import evidence
from history.nodes import Nodes
from history.record import Event, Recorder

# The verbs of `Nodes.act` that start and end each fault.
VERBS = {
    "kill": ("kill", "restart"),
    "freeze": ("pause", "resume"),
    "slow": ("pause", "resume"),
    "cut": ("cut", "heal"),
    "cut-in": ("--direction=in cut", "heal"),
    "cut-out": ("--direction=out cut", "heal"),
    "wipe": ("kill", "restart"),
    "rollback": ("kill", "restart"),
    "fill": ("fill", "drain"),
}
STEWARDS = [0, 1, 2]
# A fetch that is held up for all of such a raid breaks P3.
LONG_SECONDS = 80
# The one house that is hit, the stewards at fault, and the seconds. The grace period is 20, but
# with most stewards down no server is dropped.
RAIDS = [
    (None, 3, 12),
    (None, 1, LONG_SECONDS),
    (0, 2, 12),
    (1, 0, LONG_SECONDS),
    (2, 1, LONG_SECONDS),
    (0, 3, LONG_SECONDS),
    (1, 3, LONG_SECONDS),
    (2, 3, LONG_SECONDS),
]
# Stewards are told never to put an old `passes.ledger` back.
CHANGING_FILES = [
    "blocks",
    "notices",
    "roster.toml",
    "spent",
    "decisions",
    "records.json",
]


class Nemesis:
    """With one seed, the nemeses of several machines draw the same raids, and each does its part."""

    def __init__(self, record: Recorder, nodes: Nodes, seed: int | None = None) -> None:
        self.record, self.nodes, self.random = record, nodes, random.Random(seed)
        self.backed_up: list[int] = []

    def back_up(self) -> None:
        """Keeps today's disks of some servers and all stewards, to roll them back to later."""
        self.backed_up = self.random.sample(
            range(self.nodes.size), self.nodes.size // 20
        )
        for role, indexes in [("servers", self.backed_up), ("stewards", STEWARDS)]:
            for index in self.nodes.here(role, indexes):
                folder = Path(role, str(index))
                copy_disk(self.nodes.dir / folder, self.nodes.dir / "old" / folder)

    def raid(
        self, number: int, kinds: list[str], guards: list[int], spared: set[int]
    ) -> None:
        """A tenth of the servers, these guards among them, shared between the kinds of fault."""
        house, stewards, seconds = RAIDS[number % len(RAIDS)]
        tenth, fleet, sample = (
            self.nodes.size // 10,
            range(self.nodes.size),
            self.random.sample,
        )
        old = sample(
            [it for it in self.backed_up if it not in spared],
            max(1, tenth // len(kinds)) * ("rollback" in kinds),
        )
        others = [*guards, *sample(fleet, len(fleet))]
        others = [index for index in others if house in (None, index % 3)]
        others = [index for index in others if index not in spared]
        victims = list(dict.fromkeys(old + others))[len(old) : tenth]
        rest = [kind for kind in sample(kinds, len(kinds)) if kind != "rollback"]
        faults = [
            (kind, "servers", victims[place :: len(rest)])
            for place, kind in enumerate(rest)
        ]
        faults.append(("rollback", "servers", old))
        chosen = sample(STEWARDS, stewards)
        faults += [(self.random.choice(kinds), "stewards", [index]) for index in chosen]
        faults = [
            (kind, role, self.nodes.here(role, its)) for kind, role, its in faults
        ]
        faults = [fault for fault in faults if fault[2]]
        for fault in faults:
            self.start(*fault)
        slowed = [(role, its) for kind, role, its in faults if kind == "slow"]
        self.nodes.stutter(
            [self.nodes.pid(role, it) for role, its in slowed for it in its], seconds
        )
        for fault in faults:
            self.end(*fault)

    def start(self, kind: str, role: str, indexes: list[int]) -> None:
        # Mending this fault would hide that a process had ended before it.
        if ended := [it for it in indexes if not self.nodes.is_running(role, it)]:
            self.record.note("ended", **names(role, ended))
            self.nodes.act("restart", role, ended)
        self.record.note("fault", what=kind, **names(role, indexes))
        self.nodes.act(VERBS[kind][0], role, indexes)

    def end(self, kind: str, role: str, indexes: list[int]) -> None:
        if kind in ("wipe", "rollback"):
            with evidence.DISKS:
                self.erase(kind, role, indexes)
        self.nodes.act(VERBS[kind][1], role, indexes)
        self.record.note("mend", **names(role, indexes))

    def erase(self, kind: str, role: str, indexes: list[int]) -> None:
        folders = [Path(role, str(index)) for index in indexes]
        if role == "servers":
            disks = evidence.of_each([self.nodes.dir / it for it in folders], "blocks")
            self.record.note("erased", disks=disks)
        if kind == "wipe":
            self.nodes.act("wipe", role, indexes)
        else:
            old = self.nodes.dir / "old"
            in_parallel(lambda it: copy_disk(old / it, self.nodes.dir / it), folders)


def names(role: str, indexes: Iterable[int]) -> Event:
    return {"servers": [], "stewards": [], role: [str(index) for index in indexes]}


def copy_disk(source: Path, target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    for name in CHANGING_FILES:
        (target / name).unlink(missing_ok=True)
        if (source / name).exists():
            # Flushed, or a later power cut would damage it.
            with Path(shutil.copy(source / name, target / name)).open("rb") as copy:
                os.fsync(copy.fileno())
