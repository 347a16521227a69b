#!/usr/bin/env python3
"""Shows what kept visitors' lanes idle in a traced run of `waits.py`.

Name each machine's record, and after it that machine's trace, which may be gzipped.
"""

from __future__ import annotations

import argparse
import gzip
import json
import statistics
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from hops import Line, Trace
from waits_report import FLAT_UNTIL_S, Json, sending_s, spread, table, wait

TICK_S = 0.05
# A tail that is lost this long before a fetch can still leave a gap in it.
AFTERMATH_S = 2
# Sooner than this a fetch waits for the visit's first tails.
LAUNCH_S = 4
# A courier that asks for a block this soon has not waited for a dial.
WARM_MS = 30


@dataclass(frozen=True)
class Fetch:
    record: Json
    # Its client's lines, from a little before it was asked for.
    lines: list[Line]

    def since_asked(self, line: Line) -> float:
        return float(line.at - self.record["asked"])

    def fate(self) -> str:
        """The worst that befell it."""
        news = [it for it in self.lines if it.kind == "leg"]
        meanwhile = " ".join(it.words[1] for it in news if self.since_asked(it) >= 0)
        if self.record["age"] < LAUNCH_S:
            return "asked at the launch"
        if self.record["age"] + wait(self.record) > FLAT_UNTIL_S - 10:
            return "near the visit's end"
        if any(it.words[1] in ("is", "runs") for it in news):
            return "a change of leg"
        if any(it.words[1] == "gives" for it in news):
            return "a lost tail"
        return "a change of tail" if "Ending" in meanwhile else "the same tails"

    def first_answer_s(self) -> float:
        answers = (self.since_asked(it) for it in self.lines if it.kind == "answers")
        return next((it for it in answers if it > 0), wait(self.record))

    def idle_s(self) -> float:
        """After the first answer: the time that the lane brought cover, or bytes a second time."""
        return wait(self.record) - self.first_answer_s() - sending_s(self.record)

    def draw(self) -> None:
        """A row for each leg's requests and answers. A digit is a cell of that tail."""
        size, age = self.record["size"], self.record["age"]
        print(f"\n{wait(self.record):.2f} s for {size} bytes, {age:.0f} s into a visit")
        rows: dict[str, dict[int, str]] = defaultdict(dict)
        for line in self.lines:
            at = self.since_asked(line)
            if line.kind == "leg":
                print(f"{at:6.2f} leg", *line.words)
            elif line.kind != "again" and at >= 0:
                leg, tail = line.words[0].split(".")
                rows[f"{leg:>3} {line.kind:7}"][int(at / TICK_S)] = tail[-1]
        for name, cells in sorted(rows.items()):
            print(name, "".join(cells.get(it, " ") for it in range(max(cells) + 1)))


def show_couriers(lines: list[Line]) -> None:
    reads = [int(it.words[0]) for it in lines if it.kind == "read"]
    blocks = [[*map(int, it.words)] for it in lines if it.kind == "block"]
    rows = {
        "A block: until its holder is asked": [it[0] for it in blocks],
        "From then until it has come": [it[1] for it in blocks],
        "A read, which has three": reads,
    }
    table(
        ["At couriers, ms", "p10 / p50 / p90 / p99"],
        ([name, spread(times, 0.1, 0.5, 0.9, 0.99)] for name, times in rows.items()),
    )
    warm = statistics.fmean(it[0] < WARM_MS for it in blocks)
    print(f"{warm:.0%} of {len(blocks)} blocks needed no dial.\n")


def show_fates(fetches: list[Fetch]) -> None:
    groups = defaultdict(list)
    for fetch in fetches:
        groups[fetch.fate()].append(fetch)
    slowest = fetches[: -(-len(fetches) // 100)]
    head = ["Documents that met", "Share", "Of the slowest 1%"]
    table(
        [*head, "First answer: p50 / p90, s", "Idle after it"],
        (
            [
                fate,
                f"{len(group) / len(fetches):.0%}",
                sum(it.fate() == fate for it in slowest),
                spread((it.first_answer_s() for it in group), 0.5, 0.9),
                spread((it.idle_s() for it in group), 0.5, 0.9),
            ]
            for fate, group in sorted(groups.items(), key=lambda it: -len(it[1]))
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", metavar="RECORD TRACE")
    parser.add_argument("--slowest", type=int, default=0, help="fetches to draw")
    args = parser.parse_args()
    fetches: list[Fetch] = []
    all_lines: list[Line] = []
    for record, path in zip(args.files[::2], args.files[1::2], strict=True):
        lines = Trace.read(path).lines
        all_lines += [line for each in lines.values() for line in each]
        for it in json.loads(gzip.decompress(record.read_bytes()))["fetches"]:
            own = lines[str(it["process"])]
            near = [at for at in own if -AFTERMATH_S <= at.at - it["asked"] <= wait(it)]
            if it["crowd"] == "documents" and it["done"] is not None:
                fetches.append(Fetch(it, near))
    fetches.sort(key=lambda it: -wait(it.record))
    # Earlier reads were those of the publishes.
    began = min(it.record["asked"] for it in fetches)
    show_couriers([it for it in all_lines if it.at >= began])
    show_fates(fetches)
    for fetch in fetches[: args.slowest]:
        fetch.draw()


if __name__ == "__main__":
    main()
