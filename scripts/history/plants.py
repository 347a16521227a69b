"""Plants one error for each promise in a real record. The judge must find a new breach each time."""

from __future__ import annotations

import json
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from history.judge import FETCH_SECONDS_MAX, PROMISES
from history.record import MARKER, Event, read
from history.timeline import Timeline, house_of

Plant = Callable[[Timeline], object]
PLANTS: list[tuple[str, Plant]] = []


def breaks(promise: str) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((promise, plant))


def one(run: Timeline, kind: str, **fields: object) -> Event:
    """A success from the middle of the run, at a time when service was promised."""
    fitting = [
        it
        for it in run.events[kind]
        if it.get("error") is None and run.is_covered(it)
        if fields.items() <= it.items()
    ]
    return fitting[len(fitting) // 2]


def thin(
    run: Timeline, readings: list[Event], keep: Callable[[list[str]], list[str]]
) -> None:
    """Takes one saved block from some of its holders."""
    stripe = run.stripes[next(iter(run.saved))][0]
    for disks in (it["disks"] for it in readings):
        holders = [it for it in disks if disks[it].get(stripe, 0) & 1]
        for server in set(holders) - set(keep(holders)):
            disks[server][stripe] &= ~1


def inflate(looks: list[Event], way: int, share: Callable[[float], float]) -> None:
    """Adds a share to what each link moved just before each time."""
    added: dict[str, float] = {}
    true = [{link: it[way] for link, it in look["links"].items()} for look in looks]
    for look, (old, new) in zip(looks[1:], pairwise(true), strict=True):
        for link, count in new.items():
            more = share(look["start"]) * (count - old.get(link, 0))
            added[link] = added.get(link, 0) + more
            look["links"][link][way] += round(added[link])


@breaks("P1")
def a_block_has_two_copies_at_its_key(run: Timeline) -> None:
    thin(run, run.events["reading"][:1], lambda it: it[:2])
    thin(run, run.events["erased"], lambda _: [])


@breaks("P2")
def a_fetch_gives_other_bytes(run: Timeline) -> None:
    one(run, "fetch")["sha256"] = "0" * 64


@breaks("P2")
def a_browser_saves_other_bytes(run: Timeline) -> None:
    one(run, "fetch", is_tab=True)["sha256"] = "0" * 64


@breaks("P3")
def a_fetch_fails(run: Timeline) -> None:
    one(run, "fetch").update(error="no answer", sha256=None)


@breaks("P3")
def a_fetch_hangs_until_a_wide_outage(run: Timeline) -> None:
    start, _ = run.disasters[0]
    one(run, "fetch", lane="desk").update(start=start - 61, end=start + 0.1)


@breaks("P3")
def a_visitor_waits_for_the_steady_lane(run: Timeline) -> None:
    large = [
        it
        for it in filter(run.is_covered, run.events["fetch"])
        if it["client"] in run.fast and run.lane_seconds(it) > FETCH_SECONDS_MAX
    ]
    large[0]["end"] = large[0]["start"] + run.lane_seconds(large[0])


@breaks("P4")
def a_third_copy_is_never_made(run: Timeline) -> None:
    thin(run, run.events["reading"][1:], lambda it: it[:2])


@breaks("P5")
def a_server_logs_a_stripe(run: Timeline) -> None:
    one(run, "seizure")["log"] += one(run, "stripes")["stripes"][0]


def inflate_when_busy(run: Timeline, share: Callable[[float], float]) -> None:
    def mark(client: str) -> None:
        own = [it for it in run.events["fetch"] if it["client"] == client]
        inflate(
            run.looks[client],
            0,
            lambda at: (
                share(at) * any(it["start"] < at - 0.5 < it["end"] for it in own)
            ),
        )

    for client in run.looks.keys() - run.fast:
        mark(client)


@breaks("P6")
def steady_readers_send_a_tenth_more_when_busy(run: Timeline) -> None:
    inflate_when_busy(run, lambda _: 0.1)


@breaks("P6")
def steady_readers_send_bursts_when_busy(run: Timeline) -> None:
    inflate_when_busy(run, lambda at: 2 * (at % 10 < 1))


@breaks("P7")
def a_saved_block_is_evicted(run: Timeline) -> None:
    thin(run, run.events["reading"][-1:], lambda it: it[:2])


@breaks("R7")
def a_busy_twin_gets_a_fiftieth_more(run: Timeline) -> None:
    inflate(run.looks[one(run, "twins")["busy"]], 1, lambda _: 0.02)


@breaks("R8")
def a_client_dials_a_holder(run: Timeline) -> None:
    one(run, "links")["dials"].append(one(run, "seizure", server="1")["address"])


@breaks("R10")
def a_guard_holds_a_block(run: Timeline) -> None:
    one(run, "reading")["disks"]["0"][one(run, "stripes")["stripes"][0]] = 1


@breaks("R15")
def a_steward_logs_a_key(run: Timeline) -> None:
    one(run, "steward")["log"] += one(run, "publish")["key"]


@breaks("R16")
def a_block_is_in_one_house(run: Timeline) -> None:
    last = run.events["reading"][-1:]
    thin(run, last, lambda holders: [it for it in holders if house_of(it) == 1])


@breaks("R18")
def an_entry_leads_to_another_story(run: Timeline) -> None:
    run.events["stories"][-1]["entries"][0]["key"] = "shelf1other"


@breaks("R18")
def a_repeat_prints_another_number(run: Timeline) -> None:
    posts = [it for it in run.events["post"] if it["number"]]
    titles = [it["title"] for it in posts]
    repeats = [it for at, it in enumerate(posts) if it["title"] in titles[:at]]
    repeats[0]["number"] += 100


@breaks("R19")
def a_post_reaches_nobody(run: Timeline) -> None:
    # A later one might not be overdue when its followers stop.
    title = next(it["title"] for it in run.events["post"] if it["number"])
    for it in run.events["stories"]:
        it["entries"] = [entry for entry in it["entries"] if entry["title"] != title]


@breaks("R21")
def a_kept_entry_is_gone(run: Timeline) -> None:
    kept = [it["entries"] for it in run.events["offline"] if it["entries"]]
    kept[-1].pop()


@breaks("R22")
def a_thief_gets_a_key(run: Timeline) -> None:
    thieves = {name for name, it in run.draws.items() if it["is_thief"]}
    thefts = [it for it in run.events["publish"] if it["client"] in thieves]
    thefts[0].update(error=None, key="shelf1loot")


@breaks("R23")
def a_steady_client_has_a_visit(run: Timeline) -> None:
    joins = [
        it for it in run.events["join"] if it["is_fast"] and it["lane"] == "reader"
    ]
    joins[0]["is_fast"] = False


@breaks("R24")
def a_file_is_paid_for_thrice(run: Timeline) -> None:
    client = one(run, "draw", **{"pass": "desk"})["client"]
    one(run, "publish", client=client, charged=1)["charged"] = 3


@breaks("FOLDERS")
def a_search_misses_a_file(run: Timeline) -> None:
    finds = [it for it in run.events["ask"] if '"path"' in it["output"]]
    answer = json.loads(finds[0]["output"])
    answer.update(results=answer["results"][1:], total=answer["total"] - 1)
    finds[0]["output"] = json.dumps(answer)


@breaks("FOLDERS")
def a_list_has_one_more_file(run: Timeline) -> None:
    one(run, "ask", what="list")["output"] += f"1\t{MARKER}.txt\n"


@breaks("AIMED")
def a_raided_file_is_hidden(run: Timeline) -> None:
    key = run.events["aimed"][0]["key"]
    fetches = [it for it in run.events["fetch"] if it["key"] == key]
    fetches[0].update(error="too few blocks", sha256=None)


@breaks("CHORES")
def a_new_server_is_never_listed(run: Timeline) -> None:
    one(run, "chore")["error"] = "it is not on the roster"


@breaks("HOLDS")
def a_hold_begins_before_its_mark(run: Timeline) -> None:
    for look in run.looks[one(run, "hold")["client"]]:
        look.update(start=look["start"] - 3, end=look["end"] - 3)


@breaks("HOLDS")
def a_busy_holder_sends_a_twentieth_more(run: Timeline) -> None:
    inflate(run.looks[run.events["hold"][0]["client"]], 0, lambda _: 0.05)


@breaks("HOLDS")
def a_fetch_begins_again_at_the_mark(run: Timeline) -> None:
    first = next(it for it in run.events["fetch"] if it["lane"] == "reader")
    # It takes as long after the mark as it did, although most of it had come before.
    first["start"] -= 100


@breaks("R20")
def an_opened_story_is_read_again(run: Timeline) -> None:
    one(run, "reads", what="open")["count"] = 1


@breaks("CLEAN")
def a_cleaned_file_is_its_original(run: Timeline) -> None:
    it = one(run, "clean")
    it["copy"] = it["before"]


@breaks("SPARES")
def a_block_has_one_spare_copy(run: Timeline) -> None:
    thin(run, [{"disks": run.events["spares"][-1]["spares"]}], lambda it: it[:1])


@breaks("PLANS")
def a_server_sends_twice_as_much(run: Timeline) -> None:
    for bill in run.events["bill"]:
        bill["sent"][0] = 2 * max(bill["sent"] + bill["received"])


def are_caught(path: Path) -> bool:
    sound, missed = Timeline(read([path])), 0
    for promise, plant in PLANTS:
        if promise not in sound.plan["promises"]:
            continue
        events, judge = read([path]), PROMISES[promise]
        name = f"{promise}, {plant.__name__.replace('_', ' ')}"
        try:
            plant(Timeline(events))
        except IndexError:
            print(f"{name}: the record has no place for it")
            continue
        new = set(judge(Timeline(events)).breaches) - set(judge(sound).breaches)
        print(f"{name}: {'caught: ' + min(new)[:90] if new else 'MISSED'}")
        missed += not new
    return not missed
