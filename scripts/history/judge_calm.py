"""Judges cleaned pictures, stories that have arrived, spare copies and monthly plans."""

from __future__ import annotations

from collections import Counter

from history.timeline import Timeline, holders_in
from history.verdict import Verdict, describe

# Every block has three spare copies below the first share of the slots, and two up to the second.
SPARES_BY_FILL = [(0.5, 3), (0.6, 2)]
MONTH_SECONDS = 31 * 24 * 3600
# A run in which no server uses this much of its plan has not tried it.
USED_SHARE_MIN = 0.5


def cleaned(run: Timeline) -> Verdict:
    """CLEAN: a reader gets the same pixels without the owner's name, and the original stays."""
    verdict, fetched = Verdict(), {it["sha256"] for it in run.events["fetch"]}
    for it in run.events["clean"]:
        before, copy, what = it["before"], it["copy"], describe(it)
        verdict.require(before["is_marked"], f"nothing to remove: {what}")
        verdict.require(it["after"] == before, f"the original changed: {what}")
        verdict.require(copy and it["error"] is None, f"no copy: {what}")
        if copy:
            verdict.require(not copy["is_marked"], f"the name stayed: {what}")
            verdict.require(copy["pixels"] == before["pixels"], f"recoded: {what}")
            verdict.require(copy["sha256"] in fetched, f"nobody got it: {what}")
    verdict.figures.append(f"{len(run.events['clean'])} pictures and videos")
    return verdict


def silent(run: Timeline) -> Verdict:
    """R20: no courier is asked for a block when a story that has arrived is opened."""
    verdict = Verdict()
    opens, fetches = (
        [it["count"] for it in run.events["reads"] if it["what"] == what]
        for what in ["open", "fetch"]
    )
    for count in opens:
        verdict.require(not count, f"opening a story caused {count} reads")
    verdict.require(opens and any(fetches), "no open, or the count misses a fetch too")
    verdict.figures.append(f"reads: {opens} for stories, {fetches} for another file")
    return verdict


def spared(run: Timeline) -> Verdict:
    """SPARES: each saved block has its spare copies, on servers that do not hold it."""
    verdict = Verdict()
    for it in run.events["spares"]:
        holders, keepers = holders_in([it]), holders_in([{"disks": it["spares"]}])
        fill = sum(map(len, holders.values())) / sum(run.plan["slots_of"].values())
        due = next((count for limit, count in SPARES_BY_FILL if fill <= limit), 0)
        blocks = run.saved_blocks(it["start"])
        counts = Counter(len(keepers[block] - holders[block]) for block in blocks)
        short = sum(number for count, number in counts.items() if count < due)
        where = f"at '{it['round']}', {fill:.0%} full"
        verdict.require(due and blocks, f"no copy was due {where}")
        verdict.require(not short, f"{short} blocks lack {due} spare copies {where}")
        verdict.figures.append(f"{where}: {dict(sorted(counts.items()))}")
    return verdict


def billed(run: Timeline) -> Verdict:
    """PLANS: a server that began with no savings never passes its share of the month, either way."""
    verdict, shares = Verdict(), []
    for tariff in run.events["tariff"]:
        for bill in run.events["bill"]:
            months = (bill["end"] - tariff["end"]) / MONTH_SECONDS
            for way in ["sent", "received"]:
                share = max(bill[way]) / (months * tariff["monthly_bytes"] / 2)
                breach = f"a server {way} {share:.0%} of its share by {bill['end']:.1f}"
                verdict.require(share <= 1, breach)
                shares.append(share)
    most = max(shares, default=0)
    verdict.require(most >= USED_SHARE_MIN, "no server came near its plan")
    verdict.figures.append(f"at most {most:.0%} of a server's share")
    return verdict
