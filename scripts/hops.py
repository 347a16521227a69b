#!/usr/bin/env python3
"""Follows visitors' fetches hop by hop on real processes, and shows where their time went.

`run` makes a network on this machine, with 80 ms round trips. It needs root, and
`cargo build --release --features trace --bins --example wide_area`. Never release that build.
`show` reads the folder that a run has left.
"""

from __future__ import annotations

import argparse
import gzip
import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from testnet import PROGRAM, Network, continued, network, run
from waits_report import spread, table

# The first fetch comes after the launch, and the last within the burst.
ASKING_S = (8, 48)
EVERY_S = 3.3
FILES = 16
LEAD_S = 10
ARRIVALS_S = 10
RELAYS = ["guard", "usher", "middle"]
ROUND_TRIP = ["client", *RELAYS, "courier", *reversed(RELAYS), "client"]
STEPS = [
    step
    for here, there in pairwise(ROUND_TRIP)
    for step in (f"at the {here}", f"to the {there}")
]


@dataclass(frozen=True)
class Line:
    at: float
    kind: str
    words: list[str]


@dataclass
class Trace:
    """The lines of all processes. Cells are known by the names that `trace.rs` gives them."""

    # When each cell left a process or came to one, in order.
    moments: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    # The tail's cell within each leg's cell.
    inner: dict[str, str] = field(default_factory=dict)
    # All other lines, by process.
    lines: dict[str, list[Line]] = field(default_factory=lambda: defaultdict(list))

    @staticmethod
    def read(path: Path) -> Trace:
        trace = Trace()
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
            for at, process, kind, *words in map(str.split, file):
                if kind in ("left", "came"):
                    trace.moments[words[0]].append(float(at))
                else:
                    trace.lines[process].append(Line(float(at), kind, words))
                # Only the last hop opens a cell, and its line comes last.
                if kind == "came":
                    trace.inner[words[0]] = words[1]
        return trace

    def way_of(self, line: Line) -> list[float]:
        """The moments of the cell that `line` names, on its leg and on its tail."""
        outer = line.words[1]
        return sorted(self.moments[outer] + self.moments[self.inner.get(outer, "")])


@dataclass(frozen=True)
class Fetch:
    asked: float
    wait: float
    # Its client's lines meanwhile.
    lines: list[Line]

    def of_kind(self, kind: str) -> list[Line]:
        return [it for it in self.lines if it.kind == kind]

    def fate(self) -> str:
        news = [it.words[1] for it in self.of_kind("leg")]
        if {"gives", "runs", "is"} & set(news):
            return "lost a tail or leg"
        if self.of_kind("again"):
            return "asked again"
        return "a new tail" if any("Began" in it for it in news) else "kept its tails"

    def steps(self, trace: Trace) -> list[float] | None:
        """The time of each step of the first read that was answered, and then of the rest."""
        answer = next(iter(self.of_kind("answers")), None)
        asks = [
            it
            for it in self.of_kind("asks")
            if answer and it.words[0] == answer.words[0]
        ]
        if not answer or not asks:
            return None
        moments = [self.asked, *trace.way_of(asks[0]), *trace.way_of(answer)]
        if len(moments) != len(STEPS) + 1:
            return None
        return [b - a for a, b in pairwise([*moments, self.asked + self.wait])]


def read_fetches(folder: Path, trace: Trace) -> list[Fetch]:
    fetches = []
    for path in folder.glob("*.visitor"):
        for record in map(json.loads, path.read_text().splitlines()):
            asked = record["asked"]
            wait = record["done"] or float("inf")
            lines = [it for it in trace.lines[path.stem] if 0 <= it.at - asked <= wait]
            fetches.append(Fetch(asked, wait, lines))
    return sorted(fetches, key=lambda it: it.wait)


def show(args: argparse.Namespace) -> None:
    trace = Trace.read(args.folder / "trace")
    fetches = read_fetches(args.folder, trace)
    groups = {"all": fetches}
    for fetch in fetches:
        groups.setdefault(fetch.fate(), []).append(fetch)
    followed = [
        [steps for it in group if (steps := it.steps(trace))]
        for group in groups.values()
    ]

    def mean_ms(group: list[list[float]], step: int) -> str:
        return (
            f"{1000 * statistics.fmean(it[step] for it in group):.0f}" if group else ""
        )

    waits = [spread((it.wait for it in of), 0.5, 0.9, 0.99) for of in groups.values()]
    rows: list[list[object]] = [
        ["Fetches", *map(len, groups.values())],
        ["p50 / p90 / p99, s", *waits],
        ["Followed all the way", *map(len, followed)],
    ]
    for step, name in enumerate([*STEPS, "until the last byte"]):
        rows.append([f"{name}, mean ms", *(mean_ms(it, step) for it in followed)])
    table(["", *groups], rows)
    for fetch in fetches[::-1][: args.slowest]:
        print(f"\n{fetch.wait:.2f} s, asked at {fetch.asked:.3f}")
        for line in fetch.lines:
            is_cell = line.kind in ("asks", "answers")
            way = trace.way_of(line) if is_cell else [line.at]
            times = " ".join(f"{1000 * (it - fetch.asked):5.0f}" for it in way)
            print(times, line.kind, *(line.words[:1] if is_cell else line.words))


def record(args: argparse.Namespace) -> None:
    args.folder.mkdir(parents=True)
    with network(args.servers, "--capacity", "16MiB", "--grace", "5m") as net:
        sizes = ",".join([str(args.size)] * FILES)
        files = [
            "--network",
            net.dir / "network.toml",
            "--pass",
            net.dir / "publish.pass",
        ]
        run(
            "bench",
            "catalog",
            *files,
            "--sizes",
            sizes,
            "--output",
            net.folder / "catalog",
        )
        orders = {**vars(args), "folder": str(args.folder.resolve())}
        path = ["--line-mbit", "10", "--line-each", *args.path.split()]
        net.continue_far("far", orders, *path)
    show(args)


def far(folder: Path) -> None:
    """The part of `run` behind the delay."""
    args = argparse.Namespace(**json.load(sys.stdin))
    os.environ["LANTERNSHELF_TRACE"] = f"{args.folder}/trace"
    with continued(folder) as net:
        time.sleep(LEAD_S)
        if args.raid:
            victims = range(0, net.size, 10)
            net.fault("pause", victims[::2])
            net.fault("kill", victims[1::2])
        for _ in range(args.rounds):
            visit(net, args)


def visit(net: Network, args: argparse.Namespace) -> None:
    """Runs one crowd. Each visitor is a process, so that its lines are its own."""
    words = [PROGRAM, "bench", "waits", "--visitors", 1, "--sizes", args.size]
    words += ["--network", net.dir / "network.toml"]
    words += ["--catalog", net.folder / "catalog"]
    words += ["--arrive", time.time(), time.time() + ARRIVALS_S]
    words += ["--ask", *ASKING_S, "--every", EVERY_S]
    crowd = [
        subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE)
        for _ in range(args.visitors)
    ]
    for visitor in crowd:
        fetches, _ = visitor.communicate()
        Path(args.folder, f"{visitor.pid}.visitor").write_bytes(fetches)


def main() -> None:
    if sys.argv[1:2] == ["far"]:
        return far(Path(sys.argv[2]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "show"])
    parser.add_argument("folder", type=Path, help="a new one for each run")
    parser.add_argument("--servers", type=int, default=60)
    parser.add_argument("--visitors", type=int, default=12, help="at a time")
    parser.add_argument("--rounds", type=int, default=1, help="of a minute each")
    parser.add_argument("--size", type=int, default=200_000, help="of each file")
    parser.add_argument("--raid", action="store_true", help="a tenth are down")
    parser.add_argument("--path", default="", help="more flags for `wide_area`")
    parser.add_argument(
        "--slowest", type=int, default=0, help="fetches to show cell by cell"
    )
    args = parser.parse_args()
    {"run": record, "show": show}[args.command](args)


if __name__ == "__main__":
    main()
