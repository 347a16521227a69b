"""The figures of a rush from `scale.py --wave ...,report`: `scale_rush.py FILE...`.

It prints the marks, and then the rush over time as CSV. `scale_report.py` has the rest.
"""

from __future__ import annotations

import csv
import math
import sys
from collections.abc import Iterable

from fleet import HOUSES
from scale import METER_SECONDS
from scale_report import STEP_SECONDS, Json, read, series

SUMMARY, REPORT = 0, 1
TROUBLES = ("pause", "without_visit", "lacking_tails", "guard_changes", "lag")


def rank(waits: Iterable[float], share: float) -> float:
    row = sorted(waits)
    return row[math.ceil(len(row) * share) - 1] if row else math.nan


def waits_for(file: int, visitors: Iterable[Json]) -> list[float]:
    return [it["waits"][file] or math.inf for it in visitors]


def steady_waits(machines: list[Json], start: float, end: float) -> list[float]:
    """Added waits of the steady readers' fetches that began between two times."""
    kind, waits = "fetch reader", []
    for it in machines:
        waits += [(at, added / 100) for at, _, added in it["waits"].get(kind, [])]
        waits += [(at, math.inf) for at, *_ in it["failures"].get(kind, [])]
    return [wait for at, wait in waits if start <= at < end]


def total(servers: list[list[Json]], key: str, start: float, end: float) -> float:
    """The sum of all readings of a level between two times."""
    readings = (it for each in servers for it in each if start <= it["at"] < end)
    return float(sum(it.get(key, 0) for it in readings))


def growth(servers: list[list[Json]], key: str, start: float, end: float) -> float:
    spans = ([it for it in each if start <= it["at"] <= end] for each in servers)
    return float(sum(it[-1].get(key, 0) - it[0].get(key, 0) for it in spans if it))


def lent_share(servers: list[list[Json]], start: float, end: float) -> float:
    budget, steady, lent = (
        total(servers, f"{key}_bytes", start, end)
        for key in ("lane_budget", "lane_rate", "fast_start_rate")
    )
    return lent / (budget - steady) if budget > steady else math.nan


def show_marks(machines: list[Json], visitors: list[Json]) -> None:
    times, (start, end, *_) = machines[0]["times"], machines[0]["waves"][0]
    rows = {
        "report": waits_for(REPORT, visitors),
        "summary": waits_for(SUMMARY, visitors),
        "summary, from the launch": waits_for(
            SUMMARY, (it for it in visitors if not it["pause"])
        ),
        "steady, calm": steady_waits(machines, times["calm"], start),
        "steady, rush": steady_waits(machines, start, times["end"]),
    }
    print(f"{'seconds':26}    count  failed     p50     p90     p99   worst")
    for name, row in rows.items():
        figures = "".join(f"{rank(row, it):8.2f}" for it in (0.5, 0.9, 0.99, 1))
        print(f"{name:26}{len(row):9}{row.count(math.inf):8}{figures}")
    print("visitors refused:", sum(it["is_refused"] for it in visitors))

    by_wait = sorted(visitors, key=lambda it: waits_for(REPORT, [it]), reverse=True)
    for name, some in (
        ("all", by_wait),
        ("slowest 1%", by_wait[: len(by_wait) // 100 + 1]),
    ):
        means = (
            f"{key} {sum(it[key] for it in some) / len(some):.2f}" for key in TROUBLES
        )
        print(f"means of {name}:", *means, sep="  ")

    roles = series(machines)
    steps = (
        it for each in roles["guard"] for it in each if "fast_starts_shortened" in it
    )
    short = min((it["at"] for it in steps), default=end)
    shares = (f"{it} {lent_share(roles[it], short, end):.3f}" for it in HOUSES)
    print(
        "lent of the spare bandwidth, from the first forced step to the peak:", *shares
    )


def show_series(machines: list[Json], visitors: list[Json]) -> None:
    """Levels are means of a step. Waits are of those who came, or asked, in it."""
    roles, began = series(machines), int(machines[0]["waves"][0][0])
    rows, looks = [], STEP_SECONDS / METER_SECONDS
    for start in range(began, machines[0]["times"]["end"] - STEP_SECONDS, STEP_SECONDS):
        span = start, start + STEP_SECONDS
        came = [it for it in visitors if span[0] <= it["came"] < span[1]]
        row = {
            "second": start - began,
            "clients": total(roles["guard"], "clients", *span) / looks,
            "visits": total(roles["guard"], "fast_links", *span) / looks,
            "summary_p50": rank(waits_for(SUMMARY, came), 0.5),
            "report_p50": rank(waits_for(REPORT, came), 0.5),
            "report_p99": rank(waits_for(REPORT, came), 0.99),
            "steady_p99": rank(steady_waits(machines, *span), 0.99),
        }
        for it in HOUSES:
            row[f"{it}_lent"] = lent_share(roles[it], *span)
            row[f"{it}_mbit"] = (
                growth(roles[it], "sent_bytes", *span) * 8e-6 / STEP_SECONDS
            )
            row[f"{it}_cores"] = growth(roles[it], "cpu_s", *span) / STEP_SECONDS
        rows.append(
            {
                key: "" if math.isnan(it) else f"{round(it, 3):.5g}"
                for key, it in row.items()
            }
        )
    table = csv.DictWriter(sys.stdout, list(rows[0]), lineterminator="\n")
    table.writeheader()
    table.writerows(rows)


def main() -> None:
    machines = read(sys.argv[1:])
    visitors = [it for machine in machines for it in machine["visitors"]]
    show_marks(machines, visitors)
    print()
    show_series(machines, visitors)


if __name__ == "__main__":
    main()
