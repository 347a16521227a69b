"""Judges visits from the kernel's counts of the bytes on each client's links."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import groupby, pairwise, product
from statistics import linear_regression

from history.judge_links import is_quick
from history.record import (
    AGE_SECONDS_MIN,
    FAST_SECONDS,
    LANE_RATES,
    MARK_SECONDS,
    VISIT_STEPS,
    Event,
)
from history.timeline import Timeline
from history.verdict import Verdict, describe

# Twins' ticks are not in step, so a second may gain one batch of ten while the other's loses one.
SECOND_TOLERANCE, TOTAL_TOLERANCE = 0.2, 0.01
# A warm link's batch may also fall on either side of a look.
WARM_BYTES = 250
# The largest batch up and down on `pocket` and on `amble`, with TLS. A second has five at most.
SLOW_BATCH_BYTES, SLOW_BATCHES = (411, 2735), 5
# Fewer such seconds in a row may be the gap between two steps.
SLOW_SECONDS_MIN = 10
# A tick or a look may be late by this share of the time between two batches.
BEAT_TOLERANCE = 0.1
BUSY_SHARE_MIN = 0.9
# A guard is left within this time of falling silent, and that is noted a second later.
CAUSE_SECONDS = 4
# A link that receives this much in two seconds in a row is a fast one. An opening brings under half.
FAST_BYTES = {"reader": 100_000, "pocket": 40_000}
# Only the opening of a `pocket` visit is that fast. The rest of it keeps above the steady
# link's rate for many more seconds in a row than that link's opening does.
STROLL_BYTES, STROLL_SECONDS = 4_600, 15
# Between the first link and the first look, and between the last tick and the next look.
EDGE_SECONDS = 2
VISITS_A_DAY, ABSENCE_GRACES, DAY_SECONDS = 5, 2, 24 * 3600
# A client rounds a visit's cost up by less than this share of a whole one.
ROUNDING = 0.1
# What readers are told that a fast start adds, both ways, less the packets' headers.
COST_BYTES = {"reader": 229e6, "pocket": 11e6}
# All the payload of the steady lane's cells.
UP_RATES = {"reader": 2240, "desk": 525_040}


@dataclass(frozen=True)
class Second:
    """The time between two looks at a client's links."""

    start: float
    end: float
    links: int
    # Up and down, on all links.
    moved: tuple[int, int]
    # Up and down, on the link that received most.
    largest: tuple[int, int]
    # Packets that came while the line had lost an earlier one, and so had to wait for it.
    unordered: int
    # All that each link had moved by its end, up and down, from the least to the most.
    totals: tuple[tuple[int, int], ...] = field(repr=False)


def seconds_of(looks: list[Event]) -> list[Second]:
    seconds = []
    for old, new in pairwise(looks):
        counts = [
            [now[at] - old["links"].get(link, (0, 0, 0))[at] for at in range(3)]
            for link, now in new["links"].items()
        ]
        up, down, unordered = (sum(it[at] for it in counts) for at in range(3))
        most = max(counts, key=lambda it: it[1], default=(0, 0))
        span, largest = (old["start"], new["start"]), (most[0], most[1])
        totals = tuple(sorted((it[0], it[1]) for it in new["links"].values()))
        moved = (up, down)
        seconds.append(Second(*span, len(counts), moved, largest, unordered, totals))
    return seconds


def alike(run: Timeline) -> Verdict:
    """R7: an idle client and a busy one move the same bytes in every second of a fast start."""
    verdict = Verdict()
    for twins in run.events["twins"]:
        lane, names = twins["lane"], (twins["idle"], twins["busy"])
        shared = set.intersection(
            *(
                {look["start"] for look in filter(is_quick, run.looks[it])}
                for it in names
            )
        )
        times = {it for it in shared if twins["end"] <= it <= twins["until"]}
        idle, busy = (
            seconds_of([look for look in run.looks[it] if look["start"] in times])
            for it in names
        )
        for side in ["idle", "busy"]:
            verdict.figures += changes_of_guard(run, twins, side)
        share = busy_share(run, twins)
        if not is_whole(idle) or share < BUSY_SHARE_MIN:
            seen = f"{len(times)} quick looks, busy in {share:.0%}"
            verdict.require(
                False, f"the {lane} twins show no whole, busy fast start: {seen}"
            )
            continue
        places = set(range(1, len(idle) - 1))
        for row in rows_on_amble(idle, busy):
            places -= set(row[1:])
            faults = ", ".join(faults_on_amble(idle, busy, row))
            since = idle[row[0]].start
            verdict.require(not faults, f"{lane} twins {faults} after {since:.1f}")
        for one, other in [(idle, busy), (busy, idle)]:
            for place in sorted(places):
                second = one[place]
                where = f"{lane} twins differ at {second.start:.1f}"
                near = other[place - 1 : place + 2]
                is_fine = is_among(second, near) or any(
                    is_evened_out(one[at : at + 2], other[at : at + 2])
                    and is_among(second, near, ways=[0])
                    for at in (place - 1, place)
                )
                verdict.require(is_fine, f"{where}: {second}, {near[1]}")
        for way, name in enumerate(["up", "down"]):
            totals = [sum(it.moved[way] for it in side) for side in (idle, busy)]
            gap = abs(totals[0] - totals[1]) / max(totals)
            verdict.require(gap <= TOTAL_TOLERANCE, f"{lane} twins moved {totals} B")
            verdict.figures.append(f"{lane} {gap:.2%} {name}")
    return verdict


def changes_of_guard(run: Timeline, twins: Event, side: str) -> Iterator[str]:
    """Each with the twin's own reason, and what the machines and its line did just before."""
    known = Counter[str]()
    for it in run.events["changes"]:
        if it["client"] != twins[side] or it["start"] > twins["until"]:
            continue
        now = Counter[str](it["counts"])
        reasons, known = now - known, now
        if not reasons:
            continue
        since, until = it["start"] - CAUSE_SECONDS, it["end"]
        looks = [x for x in run.looks[twins[side]] if since <= x["start"] <= until]
        late = max(
            (
                x["late"]
                for x in run.events["machine"]
                if since <= x["end"] and x["start"] <= until
            ),
            default=0,
        )
        packets = sum(x.unordered for x in seconds_of(looks))
        yield (
            f"the {side} {twins['lane']} twin left a guard at {until:.1f} ({', '.join(reasons)}:"
            f" {packets} packets out of order, a machine {late:.2f} s late)"
        )


def is_whole(seconds: list[Second]) -> bool:
    """Whether they go on past a fast start's end, and a link ends then."""
    if not seconds or seconds[-1].end - seconds[0].start < FAST_SECONDS + EDGE_SECONDS:
        return False
    return seconds[len(seconds) // 2].links > seconds[-1].links


def busy_share(run: Timeline, twins: Event) -> float:
    fetches = [it for it in run.events["fetch"] if it["client"] == twins["busy"]]
    times = range(math.ceil(twins["end"]), int(twins["until"]))
    busy = (any(it["start"] <= at <= it["end"] for it in fetches) for at in times)
    return sum(busy) / len(times)


def rows_on_amble(idle: list[Second], busy: list[Second]) -> list[list[int]]:
    """The places of the seconds that have too few batches to be compared one by one (B3801)."""

    def is_slow(at: int) -> bool:
        moved = zip(idle[at].moved, SLOW_BATCH_BYTES)
        has_few = all(it <= SLOW_BATCHES * batch for it, batch in moved)
        return has_few and idle[at].links == busy[at].links == 2

    rows = (list(row) for slow, row in groupby(range(len(idle)), is_slow) if slow)
    return [it for it in rows if len(it) >= SLOW_SECONDS_MIN]


def faults_on_amble(
    idle: list[Second], busy: list[Second], row: list[int]
) -> Iterator[str]:
    """Compares each link's running totals with its twin's, up and down.

    A look can fall between the twins' ticks, so the lead may vary by one batch.
    But each link then still keeps its own beat, which one that follows demand does not (B4060).
    """
    held = {at for at in row for it in (idle, busy) if is_held(it[at : at + 2])}
    # What waits for a lost packet must have come by the next look.
    places_down = [at for at in row if at not in held or at - 1 in held]
    for link, (way, places) in product((0, 1), enumerate([row, places_down])):
        batch, times = SLOW_BATCH_BYTES[way], [idle[at].end for at in places]
        one, other = (
            [it[at].totals[link][way] for at in places] for it in (idle, busy)
        )
        drift = spread([a - b for a, b in zip(one, other)])
        if drift > batch:
            yield f"drift by {drift:.0f} B"
        least, most = sorted(off_beat(times, it) for it in (one, other))
        if most > max(least, batch) + BEAT_TOLERANCE * batch:
            yield f"are {least:.0f} and {most:.0f} B off their beat"


def off_beat(times: list[float], totals: list[int]) -> float:
    """How far the totals stray from an even rate. On a steady beat that is under one batch."""
    rate = linear_regression(times, totals).slope
    return spread([total - rate * time for time, total in zip(times, totals)])


def spread(values: list[float]) -> float:
    return max(values) - min(values)


def is_among(second: Second, near: list[Second], ways: Iterable[int] = (0, 1)) -> bool:
    """Twins start a moment apart, so one's second may be like the other's last or next."""
    links = [it.links for it in near]
    is_fine = min(links) <= second.links <= max(links)
    for way in ways:
        rate, *rates = (it.moved[way] / (it.end - it.start) for it in [second, *near])
        slack = SECOND_TOLERANCE * max(rates) + WARM_BYTES
        is_fine &= min(rates) - slack <= rate <= max(rates) + slack
    return is_fine


def is_evened_out(two: list[Second], others: list[Second]) -> bool:
    """Whether a lost packet only moved bytes from the first of two seconds into the next."""
    received, usual = (sum(it.moved[1] for it in side) for side in (two, others))
    # No more than one second is allowed.
    slack = SECOND_TOLERANCE * usual / 2 + WARM_BYTES
    return is_held(two) and abs(received - usual) <= slack


def is_held(two: list[Second]) -> bool:
    """Whether the first of two seconds lost a packet, and received less than the next."""
    return two[0].unordered > 0 and two[0].moved[1] < two[-1].moved[1]


def fast_seconds(run: Timeline, join: Event) -> list[Second]:
    """Only on `reader` and `pocket` does a fast link stand out by its rate."""
    seconds = seconds_of(run.looks[join["client"]])
    fast = rows_above(seconds, FAST_BYTES[join["lane"]], 2)
    if join["lane"] == "pocket":
        fast += rows_above(seconds, STROLL_BYTES, STROLL_SECONDS)
    return list(dict.fromkeys(fast))


def rows_above(seconds: list[Second], rate: int, length: int) -> list[Second]:
    """Those in which a link passed this rate, at least so many times in a row."""
    groups = groupby(seconds, lambda it: it.largest[1] > rate * (it.end - it.start))
    rows = (list(row) for is_above, row in groups if is_above)
    return [it for row in rows if len(row) >= length for it in row]


def was_fast_at_first(run: Timeline, join: Event) -> bool:
    """A client may leave before a second look."""
    return any(
        counts[1]
        > FAST_BYTES[join["lane"]] * (look["end"] - join["start"] + EDGE_SECONDS)
        for look in run.looks[join["client"]][:1]
        for counts in look["links"].values()
    )


def fast_bytes(run: Timeline, join: Event) -> int:
    """All that each link ever carried, if it was fast for two seconds in a row."""
    looks, limit = run.looks[join["client"]], FAST_BYTES[join["lane"]]
    last = {link: counts for it in looks for link, counts in it["links"].items()}

    def is_fast(link: str) -> bool:
        counts = [
            (it["start"], it["links"][link][1]) for it in looks if link in it["links"]
        ]
        floors = [(limit, 2)]
        if join["lane"] == "pocket":
            floors.append((STROLL_BYTES, STROLL_SECONDS))
        for rate, length in floors:
            fast = [
                now - old > rate * (end - start)
                for (start, old), (end, now) in pairwise(counts)
            ]
            if any(it and len(list(row)) >= length for it, row in groupby(fast)):
                return True
        return False

    return sum(sum(last[link][:2]) for link in filter(is_fast, last))


def joins_by_home(run: Timeline) -> dict[str, list[Event]]:
    homes = defaultdict(list)
    for join in run.events["join"]:
        if join["error"] is None and join["lane"] in COST_BYTES:
            homes[join["owner"]].append(join)
    return homes


def has_ration(lane: str, spent: int, visits: int) -> bool:
    """Whether a whole visit is surely left, after so many that took so many bytes."""
    return spent <= (VISITS_A_DAY - 1 - visits * ROUNDING) * COST_BYTES[lane]


def visit_marks(run: Timeline) -> dict[str, float]:
    """When the timetable began for each client that had a visit, or was due one."""
    marks = {}
    for joins in joins_by_home(run).values():
        spent = 0
        for visits, join in enumerate(it for it in joins if it["is_fast"]):
            cost = fast_bytes(run, join)
            if cost or has_ration(join["lane"], spent, visits):
                latest = join["start"] - AGE_SECONDS_MIN
                marks[join["client"]] = latest - latest % MARK_SECONDS
            spent += cost
    # With a pass, a visit carries only cover.
    reporters = {it["client"] for it in run.writes}
    return {name: it for name, it in marks.items() if name not in reporters}


def seconds_needed(run: Timeline, fetch: Event, marks: dict[str, float]) -> float:
    """What the file takes at the rates of its client's visit, and after that of its lane."""
    lane, now, left = fetch["lane"], fetch["start"], run.saved[fetch["key"]]["size"]
    if fetch["client"] in marks:
        for until, rate in VISIT_STEPS[lane]:
            seconds = min(left / rate, max(0, marks[fetch["client"]] + until - now))
            now, left = now + seconds, left - seconds * rate
    return float(now - fetch["start"] + left / LANE_RATES[lane])


def rare(run: Timeline) -> Verdict:
    """R23: fast starts come only when they are due, end in time, and speed up no publish."""
    verdict, homes = Verdict(), joins_by_home(run)
    counts = [judge_home(run, joins, verdict) for joins in homes.values()]
    verdict.require(any(counts), "no fast start was seen")
    returns = sum(len(it) - 1 for it in homes.values())
    verdict.figures.append(
        f"{sum(counts)} fast starts, at most {max(counts, default=0)} of one home"
    )
    verdict.figures.append(f"{returns} returns")
    lanes = {it["client"]: it["lane"] for it in run.events["join"] if it["is_fast"]}
    tried: set[str] = set()
    for it in run.events["publish"]:
        # A second try may find its upload done.
        if it["client"] in lanes and it["key"] and it["name"] not in tried:
            least = it["size"] / UP_RATES[lanes[it["client"]]]
            verdict.require(it["end"] - it["start"] >= least, f"quick: {describe(it)}")
        tried.add(it["name"])
    return verdict


def judge_home(run: Timeline, joins: list[Event], verdict: Verdict) -> int:
    """Returns the count of its fast starts."""
    grace, spent, count = run.plan["grace"], Counter[int](), 0
    for join in joins:
        fast, day = fast_seconds(run, join), int(join["end"] // DAY_SECONDS)
        whole = COST_BYTES[join["lane"]]
        begins = [join["end"], *absences(run.looks[join["client"]], grace)]
        begins *= join["is_fast"] and spent[day] <= (VISITS_A_DAY - 1) * whole
        stray = [
            it
            for it in fast
            if not any(
                at - EDGE_SECONDS < it.end
                and it.start < at + FAST_SECONDS + EDGE_SECONDS
                for at in begins
            )
        ]
        verdict.require(
            not stray, f"fast for {len(stray)} s too many: {describe(join)}"
        )
        cost = fast_bytes(run, join)
        is_cheap = cost <= whole * max(1, len(begins))
        verdict.require(is_cheap, f"a visit took {cost} B: {describe(join)}")
        is_sure = has_ration(join["lane"], spent[day], count)
        if begins and is_sure and run.is_calm(join["end"]):
            is_given = fast or was_fast_at_first(run, join)
            verdict.require(is_given, f"no visit was given: {describe(join)}")
        spent[day] += cost
        count += bool(fast)
    return count


def absences(looks: list[Event], grace: float) -> list[float]:
    """When a running client heard from a guard again, after long enough without."""
    heard = [it for it in seconds_of(looks) if it.moved[1]]
    return [
        new.end
        for old, new in pairwise(heard)
        if new.end - old.start >= ABSENCE_GRACES * grace
    ]
