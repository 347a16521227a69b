"""Judges what each reporter's pass stored and paid."""

from __future__ import annotations

import math
from collections import Counter, defaultdict

from history.record import STRIPE_BYTES, Event
from history.timeline import Timeline, overlap, stacks
from history.verdict import Verdict, describe

# Faults after which a witness no longer knows which tokens were spent.
FORGETTING = {"wipe", "rollback"}
# A token whose witnesses are down may be lost. With a tenth of the fleet down, under 1% have too few.
LOST_SHARE_MAX = 0.1


def is_rightly_unpaid(run: Timeline, write: Event) -> bool:
    """Whether the error blames the allowance, and the home has too little or is a thief's."""
    draw = run.draws.get(write["client"])
    if draw is None or "allowance" not in reason(write):
        return False
    own = (it for it in run.writes if it["client"] == write["client"])
    spent = sum(it["charged"] for it in own if it["start"] < write["start"])
    return bool(draw["is_thief"] or draw["left"] - spent < stacks(write))


def reason(write: Event) -> str:
    """The error, without the line before it that says how much allowance is left."""
    return str(write["error"]).rpartition("\n")[2]


def disk_losses(run: Timeline, before: float) -> int:
    """How often over a tenth of the fleet had come to lose its disks at once."""
    faults = [it for it in run.events["fault"] if it.get("what") in FORGETTING]
    starts = {(server, it["start"]) for it in faults for server in it["servers"]}
    spans = [it[1:] for it in run.outages if it[:2] in starts and it[1] < before]
    changes = sorted(
        [(start, 1) for start, _ in spans] + [(end, -1) for _, end in spans]
    )
    down = count = 0
    for _, change in changes:
        down += change
        count += change > 0 and down == run.plan["servers"] // 10 + 1
    return count


def rationed(run: Timeline) -> Verdict:
    """R22: a pass stores its allowance and no more, and nothing is paid for twice."""
    verdict = Verdict()
    for draw in run.draws.values():
        if not draw["is_thief"]:
            verdict.require(
                draw["left"] == draw["granted"], f"a wrong first draw: {draw}"
            )
    writes = sorted(
        (it for it in run.writes if it["client"] in run.draws), key=lambda it: it["end"]
    )
    judge_totals(run, writes, verdict)
    judge_charges(run, writes, verdict)
    return verdict


def judge_totals(run: Timeline, writes: list[Event], verdict: Verdict) -> None:
    """Only a thief's tokens can be spent again, once after each wide loss of disks."""
    stored: Counter[str] = Counter()
    stolen = 0
    for write in (it for it in writes if it["error"] is None):
        draw = run.draws[write["client"]]
        stored[draw["pass"]] += math.ceil(write.get("size", 1) / STRIPE_BYTES)
        stolen += draw["is_thief"]
        again = disk_losses(run, write["end"]) if draw["is_thief"] else 0
        is_paid = stored[draw["pass"]] <= draw["granted"] * (1 + again)
        verdict.require(is_paid, f"past the allowance: {describe(write)}")
    thefts = sum(run.draws[it["client"]]["is_thief"] for it in writes)
    copies = {name for name, it in run.draws.items() if it["is_thief"] and it["left"]}
    tries = (it for it in writes if it["client"] in copies)
    is_tried = any(not disk_losses(run, it["end"]) for it in tries)
    verdict.require(is_tried, "no copied token was tried before a loss of disks")
    verdict.figures += [
        f"{len(stored)} passes stored {stored.total()} stripes",
        f"{stolen} of {thefts} publishes with a stolen pass got a key",
    ]


def judge_charges(run: Timeline, writes: list[Event], verdict: Verdict) -> None:
    """All tries at one file cost what one does. A post that raced may need several pages."""
    tries = defaultdict(list)
    for write in writes:
        if not run.draws[write["client"]]["is_thief"]:
            tries[write.get("name") or write["title"]].append(write)
    lost = 0
    for first, *others in tries.values():
        price = stacks(first)
        if first["kind"] == "post":
            rivals = [it for it in run.events["post"] if it["feed"] == first["feed"]]
            price = sum(overlap(first, it) for it in rivals)
            # A new feed costs one more.
            price += not any(
                it["number"] is not None and it["end"] < first["start"] for it in rivals
            )
        charged = sum(it["charged"] for it in [first, *others])
        met_faults = any(map(run.most_down, [first, *others]))
        slack = math.ceil(LOST_SHARE_MAX * price) * met_faults
        lost += max(0, charged - price)
        breach = (
            f"paid {charged} for {price} in {1 + len(others)} tries: {describe(first)}"
        )
        verdict.require(charged <= price + slack, breach)
    repeated = sum(len(it) > 1 and it[0]["charged"] > 0 for it in tries.values())
    verdict.figures.append(
        f"{repeated} files were paid for and tried again; {lost} tokens lost"
    )
