"""Judges holds of the `field` lane from the kernel's counts of the bytes on each client's links."""

from __future__ import annotations

import math

from history.judge_fast import Second, seconds_of
from history.judge_guards import BEATS, TLS_BYTES, TLS_RECORD_BYTES
from history.record import HOLD_MARK_SECONDS, HOLD_SECONDS, LANE_RATES, Event
from history.timeline import Timeline
from history.verdict import Verdict, describe

# A change of lane shows within this time of its mark. Looks are a second apart.
CHANGE_SECONDS = 3
# No lane that can hold `field` receives a third of its rate, even while a link opens.
FAST_SHARE = 1 / 3
RATE_TOLERANCE = 0.02
# A fetch gets this share of its lanes, after so long for its first round trips and a change of lane.
FULL_RATE, FETCH_SLACK_SECONDS = 0.9, 8


def held(run: Timeline) -> Verdict:
    """HOLDS: all begin and end on the shared marks, at one rate, and transfers go on across them."""
    verdict, met = Verdict(), 0
    for hold in run.events["hold"]:
        begins = math.ceil(hold["end"] / HOLD_MARK_SECONDS) * HOLD_MARK_SECONDS
        judge_link(run, hold["client"], begins, verdict)
        for fetch in run.events["fetch"]:
            if fetch["client"] == hold["client"]:
                judge_fetch(run, fetch, begins, verdict)
        met += sum(
            it["client"] == hold["client"] and it["start"] < mark < it["end"]
            for it in run.events["fetch"] + run.events["publish"]
            for mark in (begins, begins + HOLD_SECONDS)
        )
    for publish in run.events["publish"]:
        verdict.require(publish["key"], f"failed: {describe(publish)}")
    verdict.require(met, "no transfer met a mark")
    verdict.figures.append(f"{met} transfers met a mark")
    return verdict


def field_rate(way: int) -> float:
    tick, *plain = BEATS["field"]
    return (plain[way] + TLS_BYTES * (plain[way] // TLS_RECORD_BYTES + 1)) / tick


def is_fast(second: Second) -> bool:
    return second.largest[1] > FAST_SHARE * field_rate(1) * (second.end - second.start)


def judge_link(run: Timeline, client: str, begins: float, verdict: Verdict) -> None:
    seconds, ends = seconds_of(run.looks[client]), begins + HOLD_SECONDS
    early = [it for it in seconds if it.end < begins]
    late = [it for it in seconds if it.start > ends + CHANGE_SECONDS]
    within = [
        it for it in seconds if begins + CHANGE_SECONDS < it.start and it.end < ends
    ]
    verdict.require(early and within, f"{client} was not watched at its mark")
    stray = [round(it.end - begins) for it in early + late if is_fast(it)]
    verdict.require(not stray, f"{client} is fast outside its hold, at {stray[:5]} s")
    slow = [round(it.end - begins) for it in within if not is_fast(it)]
    verdict.require(not slow, f"{client} is slow in its hold, at {slow[:5]} s")
    if not within:
        return
    length = within[-1].end - within[0].start
    shares = [
        sum(it.largest[way] for it in within) / length / field_rate(way)
        for way in (0, 1)
    ]
    figure = f"{client} ran at {shares[0]:.1%} up and {shares[1]:.1%} down"
    verdict.require(all(abs(it - 1) <= RATE_TOLERANCE for it in shares), figure)
    verdict.figures.append(f"{figure} for {length:.0f} s")


def judge_fetch(run: Timeline, fetch: Event, begins: float, verdict: Verdict) -> None:
    """One that began again at a mark, or kept a slow lane's pace, leaves its lanes unused."""
    start, end = fetch["start"], fetch["end"] - FETCH_SLACK_SECONDS
    fast = max(0, min(end, begins + HOLD_SECONDS) - max(start, begins))
    room = fast * LANE_RATES["field"] + (end - start - fast) * LANE_RATES[fetch["lane"]]
    is_timely = FULL_RATE * room <= run.saved[fetch["key"]]["size"]
    verdict.require(is_timely and not fetch["error"], f"slow: {describe(fetch)}")
