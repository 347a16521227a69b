"""Judges what followers listed against what was posted."""

from __future__ import annotations

import math
import re
from collections import defaultdict
from itertools import combinations, pairwise

from history.record import LANE_RATES, TURN_SECONDS, Event
from history.timeline import Timeline
from history.verdict import Verdict, describe, spread

# An entry is as available as a file (R18), once its edition and its feed's turn have come.
FETCH_SECONDS_MAX = 60
# Editions are a grace period apart. A post that might not be done by the next takes the one after.
EDITION_SECONDS_MAX = 40
OUTDATED_MESSAGE = re.compile("corrects it|has been corrected already")


def seconds_allowed(lane: str, feeds: int) -> int:
    return FETCH_SECONDS_MAX + feeds * TURN_SECONDS[lane]


def lists_by_client(run: Timeline) -> dict[str, list[Event]]:
    lists = defaultdict(list)
    for stories in run.events["stories"]:
        lists[stories["client"]].append(stories)
    return lists


def faithful(run: Timeline) -> Verdict:
    """R18: posts get numbers in their order, and no follower sees one forged, lost or moved."""
    verdict = Verdict()
    # For each title, the try that was confirmed first, or else the last.
    posts: dict[str, Event] = {}
    for post in run.events["post"]:
        if posts.get(post["title"], {}).get("number") is None:
            posts[post["title"]] = post
        else:
            judge_repeat(run, post, posts[post["title"]]["number"], verdict)
        is_plain = (post["number"] is None) == bool(post["error"]) and post[
            "error"
        ] != ""
        verdict.require(is_plain, f"neither a number nor a reason: {describe(post)}")
    confirmed = [it for it in posts.values() if it["number"] is not None]
    for one, later in combinations(confirmed, 2):
        if one["feed"] == later["feed"]:
            is_race = later["start"] < one["end"]
            gap = later["number"] - one["number"]
            verdict.require(
                gap > 0 or (gap and is_race), f"out of order: {describe(later)}"
            )
    for client, lists in lists_by_client(run).items():
        for stories in lists:
            where = f"{client} at {stories['start']:.1f}"
            judge_list(stories["entries"], posts, where, verdict)
        for old, new in pairwise(lists):
            before, after = (
                {it["title"] for it in side["entries"]} for side in (old, new)
            )
            verdict.require(
                before <= after, f"{client} lost an entry at {new['start']:.1f}"
            )
    listed = {entry["title"] for it in run.events["stories"] for entry in it["entries"]}
    verdict.require(listed, "no follower listed anything")
    verdict.figures += [
        f"{len(confirmed)} of {len(posts)} posts confirmed",
        f"{len(listed)} entries in {len(run.events['stories'])} lists",
    ]
    return verdict


def corrections(run: Timeline, post: Event, number: int) -> list[Event]:
    """The other posts to its feed that correct this entry."""
    return [
        it
        for it in run.events["post"]
        if (it["feed"], it.get("replaces")) == (post["feed"], number)
        and it["title"] != post["title"]
    ]


def is_rightly_outdated(run: Timeline, write: Event) -> bool:
    """Whether a post was told, truly, that what it repeats or corrects has been corrected."""
    if write["kind"] != "post" or not OUTDATED_MESSAGE.search(write["error"]):
        return False
    own = {it["number"] for it in run.events["post"] if it["title"] == write["title"]}
    return any(
        it["start"] < write["end"] and it["number"] is not None
        for number in {*own, write.get("replaces")}
        if number is not None
        for it in corrections(run, write, number)
    )


def judge_repeat(run: Timeline, repeat: Event, number: int, verdict: Verdict) -> None:
    """It prints the entry's number again, unless a correction has replaced that entry."""
    if repeat["number"] is not None:
        what = f"a repeat of entry {number} printed {repeat['number']}"
        verdict.require(repeat["number"] == number, f"{what}: {describe(repeat)}")
        is_replaced = any(
            it["number"] is not None and it["end"] < repeat["start"]
            for it in corrections(run, repeat, number)
        )
        verdict.require(
            not is_replaced, f"{what} after its correction: {describe(repeat)}"
        )


def judge_list(
    entries: list[Event], posts: dict[str, Event], where: str, verdict: Verdict
) -> None:
    titles = [it["title"] for it in entries]
    verdict.require(len(set(titles)) == len(titles), f"{where} lists a post twice")
    feeds: dict[str, list[Event]] = defaultdict(list)
    for entry in entries:
        post = posts.get(entry["title"], {})
        is_true = all(post.get(it) == entry[it] for it in ("feed", "key"))
        is_true = is_true and post.get("replaces") == entry.get("replaces")
        is_true = is_true and post["number"] in (None, entry["number"])
        verdict.require(is_true, f"{where} lists what nobody posted: {entry}")
        if is_true:
            feeds[entry["feed"]].append(entry)
    for feed, its in feeds.items():
        numbers = [it["number"] for it in its]
        verdict.require(
            numbers == sorted(numbers, reverse=True), f"{where} reorders {feed}"
        )
        # A post that was never confirmed may be overtaken, and then both must be marked.
        unsure = {it["number"] for it in its if posts[it["title"]]["number"] is None}
        for entry in its:
            is_shared = numbers.count(entry["number"]) > 1
            is_fine = entry["forked"] == is_shared and (
                entry["number"] in unsure or not is_shared
            )
            verdict.require(is_fine, f"{where} has a fork at {feed} {entry['number']}")
            if not is_shared:
                is_replaced = any(it.get("replaces") == entry["number"] for it in its)
                breach = f"{where} shows {feed} {entry['number']} beside its correction, unmarked"
                verdict.require(entry.get("replaced_by") or not is_replaced, breach)


def delivered(run: Timeline) -> Verdict:
    """R19, R20: a confirmed post reaches every follower in time, and a ready story always opens."""
    verdict, lists = Verdict(), lists_by_client(run)
    entries = (entry for it in run.events["stories"] for entry in it["entries"])
    editions = {it["title"]: it["edition"] for it in entries}
    firsts: dict[str, Event] = {}
    for post in (it for it in run.events["post"] if it["number"] is not None):
        firsts.setdefault(post["title"], post)
    confirmed = list(firsts.values())
    waits = defaultdict(list)
    for follow in run.events["follow"]:
        client, lane = follow["client"], follow["lane"]
        allowed = seconds_allowed(lane, len(follow["feeds"]))
        if not lists[client]:
            verdict.require(False, f"{client} was not watched")
            continue
        listed, ready = (first_times(lists[client], it) for it in (False, True))
        watched = lists[client][-1]["start"]
        for post in confirmed:
            title, latest = post["title"], post["end"] + EDITION_SECONDS_MAX
            edition = min(editions.get(title, math.inf), latest)
            due = run.covered_since(max(edition, post["end"], follow["end"]), allowed)
            came = ready.get(title, math.inf)
            # Stories arrive at half the lane's rate, and this one may have had to queue.
            ahead = (it for it in confirmed if due < ready.get(it["title"], 0) < came)
            queued = (
                sum(2 * run.saved[it["key"]]["size"] for it in ahead) / LANE_RATES[lane]
            )
            for time, limit in [
                (listed.get(title, math.inf), allowed),
                (came, allowed + queued),
            ]:
                breach = f"{client} waited {time - due:.0f} s for {describe(post)}"
                verdict.require(min(time, watched) <= due + limit, breach)
            if came < math.inf:
                is_new = follow["end"] > confirmed[-1]["end"]
                waits["a newcomer" if is_new else lane].append(max(0, came - due))
    verdict.figures += [
        f"{name}: {len(it)} stories (s: {spread(it)})" for name, it in waits.items()
    ]
    opened = run.events["open"]
    for it in opened:
        verdict.require(
            it["error"] is None, f"a ready story did not open: {describe(it)}"
        )
    offline = sum(
        len(run.down_at(it["start"]) & run.down_at(it["end"])) == run.plan["servers"]
        for it in opened
    )
    verdict.require(waits, "no story was due")
    verdict.figures.append(
        f"{len(opened)} opened, {offline} of them with every server down"
    )
    return verdict


def first_times(lists: list[Event], must_be_ready: bool) -> dict[str, float]:
    """When a follower first listed each title."""
    return {
        entry["title"]: stories["start"]
        for stories in reversed(lists)
        for entry in stories["entries"]
        if entry["ready"] or not must_be_ready
    }
