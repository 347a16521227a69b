#!/usr/bin/env python3
"""Shows where the time went in the records of one run of `waits.py`, as Markdown."""

from __future__ import annotations

import gzip
import json
import math
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

MIB, REPORT, ARTICLE = 1 << 20, 200_000, 50_000
ASKING_S = 595
# Later requests meet a visit's last low steps, or its end.
FLAT_UNTIL_S = 570
# Twenty equally likely sizes, spread log-normally: the median is 150 KB, and a tenth are 1 MiB.
SIZES = statistics.NormalDist(math.log(150_000), math.log(MIB / 150_000) / 1.2816)
DOCUMENTS = [
    min(MIB, max(10_000, round(math.exp(SIZES.inv_cdf((it + 0.5) / 20)))))
    for it in range(20)
]
CURVE_KB = (30, 100, 300, 1000, 1049)
HOPS = ("guard", "middle", "courier")
ONE_WAY_S = 0.04
# A read crosses four links to its courier and one to a holder, and comes back.
READ_CROSSINGS = 10
# Before that a launch crosses three round trips to its guard's welcome, and four links each way
# for one onion that builds the whole path.
LAUNCH_CROSSINGS = 6 + 8
PORT_BYTES_S = 125_000_000
LINE_BYTES_S = 1_250_000
# A victim is blamed for fetches that began this long after it failed, since a leg may still be new.
AFTERMATH_S = 10
# A process that was this late may have caused its own wait.
LATE_S = 0.25

ROWS: dict[str, Callable[[Json], bool]] = {
    "Documents, evenly over a stay": lambda it: it["crowd"] == "documents",
    "Those asked for within 570 s": lambda it: (
        it["crowd"] == "documents" and it["age"] < FLAT_UNTIL_S
    ),
    "200 KB in the first step": lambda it: (
        it["crowd"] == "brief" and it["size"] == REPORT
    ),
    "1 MiB from the launch": lambda it: it["crowd"] == "brief" and it["size"] == MIB,
    "1 MiB in the ninth minute": lambda it: (
        it["size"] == MIB and 480 <= it["age"] < 540
    ),
    "50 KB on `pocket`": lambda it: it["crowd"] == "pocket",
}


def wait(fetch: Json, step: str = "done") -> float:
    """A failure waits for ever."""
    return math.inf if fetch[step] is None else float(fetch[step])


def sending_s(fetch: Json) -> float:
    return float(fetch["size"] / fetch["rate"])


def limit_s(fetch: Json, rate: float) -> float:
    """The least that the distances and this rate allow, with no fault."""
    launching = max(0.0, LAUNCH_CROSSINGS * ONE_WAY_S - fetch["age"])
    return float(launching + READ_CROSSINGS * ONE_WAY_S + fetch["size"] / rate)


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * share) - 1]


def spread(values: Iterable[float], *shares: float) -> str:
    values = list(values)
    return " / ".join(f"{percentile(values, it):.2f}" for it in shares)


def table(head: list[str], rows: Iterable[list[object]]) -> None:
    rule = ["---"] * len(head)
    lines: list[Iterable[object]] = [head, rule, *rows]
    for row in lines:
        print("|", " | ".join(map(str, row)), "|")
    print()


def cause(fetch: Json, victims: dict[str, list[Json]]) -> str:
    """The likeliest reason why a fetch was slow."""
    if fetch["lag"] > LATE_S:
        return "its own machine was late"
    began = fetch["asked"]
    ended = began + min(wait(fetch), 120)

    def struck(victim: Json, earliest: float) -> bool:
        return bool(earliest < victim["from"] < ended)

    for hop, addresses in zip(HOPS, fetch["hops"], strict=True):
        for victim in (it for address in addresses for it in victims[address]):
            if struck(victim, began - AFTERMATH_S):
                return f"{'frozen' if victim['is_frozen'] else 'killed'} {hop}"
    if fetch["circuit"] > wait(fetch) / 3:
        return "waiting for its first circuit"
    if fetch["without_visit"] > wait(fetch) * 0.9:
        return "no visit"
    if sending_s(fetch) > wait(fetch) / 2:
        return "the lane's rate"
    everyone = [it for each in victims.values() for it in each]
    if any(struck(it, began - AFTERMATH_S) for it in everyone):
        return "an usher or holder, in a raid"
    return "a gap in the visit" if fetch["without_visit"] > 0.5 else "no known fault"


def show_machines(records: list[Json]) -> None:
    """Each kind of machine's shares of its time. What is left is spent waiting."""
    rows: list[list[object]] = []
    for role in sorted({it["role"] for it in records}):
        shares = defaultdict(list)
        for record in (it for it in records if it["role"] == role):
            for span in record["spans"]:
                core_seconds = span["seconds"] * record["cores"]
                shares["busy"].append(100 * span["cpu_s"] / core_seconds)
                shares["stolen"].append(100 * span["stolen_s"] / core_seconds)
                shares["disk"].append(100 * span["disk_s"] / span["seconds"])
        rows.append([role, *(spread(it, 0.5, 0.9, 1) for it in shares.values())])
    head = ["Machines, % of 20 s: p50 / p90 / most", "Cores busy", "Withheld", "Disk"]
    table(head, rows)


def show_servers(records: list[Json]) -> None:
    shares: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for span in (span for record in records for span in record["spans"]):
        for server in span["servers"]:
            house = shares[server["house"]]
            house["cpu"].append(100 * server["cpu_s"] / span["seconds"])
            house["queued"].append(100 * server["queued_s"] / span["seconds"])
            house["port"].append(100 * server["sent"] / PORT_BYTES_S / span["seconds"])
    head = ["Servers, % of 20 s: p50 / p90 / most", "Computing, of one core"]
    head += ["Waiting for a core", "Sending, at 1 Gbit/s"]
    table(
        head,
        (
            [house, *(spread(it, 0.5, 0.9, 1) for it in shares[house].values())]
            for house in HOPS
        ),
    )


def show_steps(rows: dict[str, list[Json]]) -> None:
    """When half had passed each step, when 90% had, 99%, and the last."""
    head = ["Seconds from asking: p50 / p90 / p99 / last", "A circuit", "The head"]
    table(
        [*head, "Mean up to p90: no circuit; distance; sending; the rest"],
        (
            [
                name,
                spread((it["circuit"] for it in fetches), 0.5, 0.9, 0.99, 1),
                spread((wait(it, "head") for it in fetches), 0.5, 0.9, 0.99, 1),
                parts(sorted(fetches, key=wait)[: len(fetches) * 9 // 10 or 1]),
            ]
            for name, fetches in rows.items()
        ),
    )


def parts(fetches: list[Json]) -> str:
    circuit = statistics.fmean(it["circuit"] for it in fetches)
    distance = READ_CROSSINGS * ONE_WAY_S
    sending = statistics.fmean(map(sending_s, fetches))
    rest = statistics.fmean(map(wait, fetches)) - circuit - distance - sending
    return "; ".join(f"{it:.2f}" for it in (circuit, distance, sending, rest))


def show_slowest(rows: dict[str, list[Json]], victims: dict[str, list[Json]]) -> None:
    def causes(fetches: list[Json], share: int) -> str:
        slowest = sorted(fetches, key=wait)[-math.ceil(len(fetches) / share) :]
        counts = Counter(cause(it, victims) for it in slowest)
        return "; ".join(f"{count} {name}" for name, count in counts.most_common())

    table(
        ["Why the last were last", "The slowest 1%", "The slowest 10%"],
        ([name, causes(it, 100), causes(it, 10)] for name, it in rows.items()),
    )


def show_curves(documents: list[Json]) -> None:
    """The numbers behind the manual's plot."""

    def curve(title: str, group_of: Callable[[Json], int]) -> None:
        groups = defaultdict(list)
        for fetch in documents:
            groups[group_of(fetch)].append(wait(fetch))
        names = sorted(groups)
        waits = [spread(groups[it], 0.5, 0.9) for it in names]
        table([title, *map(str, names)], [["p50 / p90", *waits]])

    curve("Minute of the visit", lambda it: int(it["age"] // 60) + 1)
    curve("KB, up to", lambda it: min(kb for kb in CURVE_KB if it["size"] <= kb * 1000))


def show_waits(rows: dict[str, list[Json]]) -> None:
    head = ["Seconds", "Fetches", "Failed", "p50 / p90 / p99 / last"]
    table(
        [*head, "Limit of the line: p50 / p99", "Of the lane"],
        (
            [
                name,
                len(fetches),
                sum(it["done"] is None for it in fetches),
                spread(map(wait, fetches), 0.5, 0.9, 0.99, 1),
                spread((limit_s(it, LINE_BYTES_S) for it in fetches), 0.5, 0.99),
                spread((limit_s(it, it["rate"]) for it in fetches), 0.5, 0.99),
            ]
            for name, fetches in rows.items()
        ),
    )


def show(paths: list[Path]) -> None:
    records = [json.loads(gzip.decompress(it.read_bytes())) for it in paths]
    fetches = [it for record in records for it in record["fetches"]]
    rows = {name: list(filter(belongs, fetches)) for name, belongs in ROWS.items()}
    rows = {name: its for name, its in rows.items() if its}
    victims = defaultdict(list)
    for victim in (it for record in records for it in record["victims"]):
        victims[victim["address"]].append(victim)
    show_machines(records)
    show_servers(records)
    show_steps(rows)
    show_slowest(rows, victims)
    show_curves([it for it in fetches if it["crowd"] == "documents"])
    show_waits(rows)


if __name__ == "__main__":
    show([Path(it) for it in sys.argv[1:]])
