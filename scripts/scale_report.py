"""Adds up the files that `scale.py` wrote on each machine: `scale_report.py FILE...`.

It fails if a process crashed or saw a wrong byte, or if a stripe was lost.
"""

from __future__ import annotations

import gzip
import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

from scale import VISITORS

COPIES, COLUMNS, DATA_COLUMNS = 3, 24, 16
# A wait counts for the raid if it overlaps this long after it.
RAID_SECONDS = 30
# A story whose edition comes later than this before the end may not have had its turn.
STORY_SECONDS = 180
STEP_SECONDS = 30

Json = dict[str, Any]


def read(paths: Iterable[str]) -> list[Json]:
    return [json.loads(gzip.decompress(Path(it).read_bytes())) for it in paths]


def phase_of(times: Json, start: int, end: int) -> str:
    if end < times["rush"]:
        return "1 calm"
    if end < times["raid"]:
        return "2 rush"
    return "3 raid" if start <= times["raid"] + RAID_SECONDS else "4 after"


def waits_by_phase(machines: list[Json]) -> dict[str, list[float]]:
    """Added waits in rising order, by activity, lane and phase. A failure waits for ever."""
    times, waits = machines[0]["times"], defaultdict(list)
    for machine in machines:
        ended = [
            (kind, start, start + plain + 1, added / 100)
            for kind, rows in machine["waits"].items()
            for start, plain, added in rows
        ]
        ended += [
            (kind, start, end, math.inf)
            for kind, rows in machine["failures"].items()
            for start, end, _ in rows
        ]
        for kind, start, end, added in ended:
            if not kind.startswith("story") or start <= times["end"] - STORY_SECONDS:
                phase = "" if kind.startswith("join") else phase_of(times, start, end)
                waits[f"{kind} {phase}"].append(added)
    return {name: sorted(it) for name, it in sorted(waits.items())}


def show_waits(machines: list[Json]) -> None:
    print(f"{'added wait, s':28}    count  failed     p50     p99   p99.9   worst")
    waits = waits_by_phase(machines)
    for name, row in waits.items():
        ranks = (row[math.ceil(len(row) * it) - 1] for it in (0.5, 0.99, 0.999, 1))
        figures = "".join(f"{it:8.2f}" for it in ranks)
        print(f"{name:28}{len(row):9}{row.count(math.inf):8}{figures}")
    reasons = Counter(
        f"{kind}: {reason}"
        for machine in machines
        for kind, rows in machine["failures"].items()
        for *_, reason in rows
        if not kind.startswith("story")
    )
    print("failures:", dict(reasons))
    followers: Counter[str] = sum(
        (Counter(it["followers"]) for it in machines), Counter()
    )
    last = machines[0]["times"]["end"] - STORY_SECONDS
    posts = [it for each in machines for it in each["posts"] if it["edition"] <= last]
    due = sum(followers[str(it["feed"])] for it in posts)
    heard = sum(len(row) for name, row in waits.items() if name.startswith("story"))
    print(f"{len(posts)} stories were due at {due} followers, who heard of {heard}\n")


def show_waves(machines: list[Json]) -> None:
    """Visitors' plain waits and steady readers' added ones, for the calm and each wave."""
    times, waves = machines[0]["times"], machines[0]["waves"]
    spans = [("calm", times["calm"], waves[0][0])]
    spans += [(f"{rate:g} a second", start, end) for start, end, rate, *_ in waves]
    spans += [("raid", times["raid"] - 2, times["raid"] + RAID_SECONDS)]
    print(f"{'wait, s':32}    count  failed     p50     p90     p99   worst")
    for name, start, end in spans:
        for kind in (f"{it} reader" for it in ("fetch", "arrival", *VISITORS)):
            rows = [it for each in machines for it in each["waits"].get(kind, [])]
            waits = sorted(wait / 100 for at, _, wait in rows if start <= at < end)
            rows = [it for each in machines for it in each["failures"].get(kind, [])]
            waits += [math.inf for at, *_ in rows if start <= at < end]
            if waits:
                ranks = (
                    waits[math.ceil(len(waits) * it) - 1] for it in (0.5, 0.9, 0.99, 1)
                )
                figures = "".join(f"{it:8.2f}" for it in ranks)
                counts = f"{len(waits):9}{waits.count(math.inf):8}"
                print(f"{name:18}{kind.split()[0]:14}{counts}{figures}")
    print(
        "\ns from the calm, then MB/s: promised and lent by guards, and by middles; fast links"
    )
    roles = series(machines)
    for at in range(times["join"], times["end"], 2 * STEP_SECONDS):
        figures = "".join(
            f"{scale * sum(it.get(key, 0) for each in roles[house] for it in each if it['at'] == at):9.0f}"
            for house, key, scale in (
                ("guard", "lane_rate_bytes", 1e-6),
                ("guard", "fast_start_rate_bytes", 1e-6),
                ("middle", "lane_rate_bytes", 1e-6),
                ("middle", "fast_start_rate_bytes", 1e-6),
                ("guard", "fast_links", 1),
            )
        )
        print(f"{at - times['calm']:5}{figures}")
    print()


def series(machines: list[Json]) -> dict[str, list[list[Json]]]:
    """Each process's or machine's readings, by role."""
    roles = defaultdict(list)
    for machine in machines:
        for name, readings in machine["readings"].items():
            whole = f"{machine['role']} machine of {machine['cores']}"
            roles[whole if name == "machine" else name.split()[0]].append(readings)
    return dict(sorted(roles.items()))


def show_usage(machines: list[Json]) -> None:
    times = machines[0]["times"]
    rates = {
        "cores": ("cpu_s", 1),
        "stolen": ("stolen_s", 1),
        "k segments/s": ("segments_sent", 1e-3),
        "resent": ("segments_resent", 1e-3),
        "port Mbit/s": ("port_bytes", 8e-6),
        "Mbit/s out": ("sent_bytes", 8e-6),
        "in": ("received_bytes", 8e-6),
    }
    levels = {"MB": ("memory", 1e-6), "sockets": ("sockets", 1)}
    print("mean/most of each process or machine")
    for role, members in series(machines).items():
        for first, last in pairwise(times):
            spans = [
                span
                for member in members
                if (
                    span := [
                        it for it in member if times[first] <= it["at"] <= times[last]
                    ]
                )[1:]
            ]
            columns = {
                label: [
                    (it[-1][key] - it[0].get(key, 0))
                    * scale
                    / (it[-1]["time"] - it[0]["time"])
                    for it in spans
                    if key in it[-1]
                ]
                for label, (key, scale) in rates.items()
            } | {
                label: [
                    max(it[key] for it in span) * scale
                    for span in spans
                    if key in span[0]
                ]
                for label, (key, scale) in levels.items()
            }
            figures = (
                f"{label} {statistics.mean(it):.4g}/{max(it):.4g}"
                for label, it in columns.items()
                if it
            )
            print(f"{role:22}{first:9}{len(spans):4}", *figures, sep="  ")
    print()


def show_timeline(machines: list[Json]) -> None:
    times, roles = machines[0]["times"], series(machines)
    servers = [it for house in ("guard", "middle", "courier") for it in roles[house]]
    censuses = [it for machine in machines for it in machine["censuses"].values()]
    counters = ("relay_refusals", "repair_blocks_received", "repair_unsettled_segments")
    print(
        "s from the raid, then for the step before: fewest online, most refused, most"
    )
    print("without a circuit, moves, the clients' lag (median/most); and", *counters)
    for at in range(times["join"] + STEP_SECONDS, times["end"] + 1, STEP_SECONDS):
        steps = [
            step
            for each in censuses
            if (step := [it for it in each if 0 <= at - it["time"] < STEP_SECONDS])
        ]
        figures = [
            sum(pick(it[key] for it in step) for step in steps)
            for pick, key in (
                (min, "online"),
                (max, "refused"),
                (max, "without_circuit"),
                (sum, "moved"),
            )
        ]
        lags = [max(max(it["lag"]) for it in step) for step in steps] or [0]
        latest = [[it for it in each if it["at"] <= at][-1:] for each in servers]
        totals = (
            sum(it.get(key, 0) for each in latest for it in each) for key in counters
        )
        print(
            f"{at - times['raid']:5}",
            *(f"{it:8}" for it in figures),
            f"{statistics.median(lags):6.2f}/{max(lags):.2f}",
            *(f"{it:8.0f}" for it in totals),
        )


def count_lost_stripes(machines: list[Json]) -> int:
    """Prints a census of the disks that were left."""
    copies: Counter[str] = Counter()
    for machine in machines:
        copies.update(machine["copies"])
    columns = Counter(block.split()[0] for block in copies)
    lost = sum(it < DATA_COLUMNS for it in columns.values())
    short = sum(it < COPIES for it in copies.values())
    print(
        f"\n{len(columns)} stripes, of which {lost} are unreadable; {copies.total()} copies;",
        f"{short} blocks are short of copies, and {len(columns) * COLUMNS - len(copies)} have none",
    )
    return lost


def main() -> None:
    machines = read(sys.argv[1:])
    show_waits(machines)
    if machines[0]["waves"]:
        show_waves(machines)
    show_usage(machines)
    show_timeline(machines)
    lost, crashes = count_lost_stripes(machines), sum(it["crashes"] for it in machines)
    print(f"{len(machines)} machines reported; {crashes} processes ended badly")
    sys.exit(lost + crashes > 0)


if __name__ == "__main__":
    main()
