"""Judges a record against each promise. It reads nothing else, and runs none of the product."""

from __future__ import annotations

import math
import re
from collections.abc import Callable, Iterable
from itertools import pairwise

from history import (
    judge_calm,
    judge_fast,
    judge_feeds,
    judge_folders,
    judge_guards,
    judge_holds,
    judge_links,
    judge_passes,
)
from history.record import MARKER, Event
from history.timeline import (
    COLUMNS,
    COPIES,
    GUARDS,
    PUBLISH_FILL,
    Timeline,
    house_of,
    stacks,
    zone_of,
)
from history.verdict import Verdict, describe, spread

FETCH_SECONDS_MAX = 60
HEALING_SECONDS_MAX = 30 * 60
FULL_MESSAGE = re.compile("the network is (full|busy: it is nearly full)")
# A network may say that it is full with this share of its room unused.
UNUSED_SHARE_MAX = 0.1
SERVER_FILES = {
    "blocks",
    "earlier.toml",
    "identity.key",
    "lock",
    "network.toml",
    "notices",
    "pid",
    "roster.toml",
    "server.log",
    "server.toml",
    "spent",
}
# A server with a monthly plan also has `savings`: two counts of 64ths, a header and a checksum.
SAVINGS_BYTES = 15
# A log with a line for each request would have thousands.
LOG_LINES_MAX = 100
FULL_RATE, LONG_FETCH_SECONDS = 0.9, 10
REFUSAL_SECONDS_MAX = 20
MEMORY_BYTES_MAX = 64 << 20
# A machine with less of its processors idle is full.
IDLE_SHARE_MIN = 0.05


def saved(run: Timeline) -> Verdict:
    """P1: the first reading after a key finds 3 copies of each of its blocks."""
    verdict, lags = Verdict(), []
    for publish in run.events["publish"]:
        is_saved = publish["error"] is None
        is_plain = bool(publish["key"]) == is_saved and publish["error"] != ""
        verdict.require(is_plain, f"neither a key nor a reason: {describe(publish)}")
    for key, publish in run.saved.items():
        reading = next((it for it in run.readings if it.start >= publish["end"]), None)
        if reading is None or not run.stripes.get(key):
            verdict.require(False, f"its blocks were not found: {describe(publish)}")
            continue
        lags.append(reading.start - publish["end"])
        erased = run.erased(publish["start"], reading.end)
        short = sum(
            len(reading.holders[block] | erased[block]) < COPIES
            for block in run.blocks(key)
        )
        where = f"{short} blocks lack copies at '{reading.name}'"
        verdict.require(not short, f"{where}: {describe(publish)}")
    blocks = len(run.saved_blocks(math.inf))
    verdict.figures += [
        f"{len(run.saved)} keys from {len(run.events['publish'])} publishes",
        f"{blocks} blocks",
        f"disks read after a key (s: {spread(lags or [math.inf])})",
    ]
    return verdict


def exact(run: Timeline) -> Verdict:
    """P2: the published bytes, or a reason and no file."""
    verdict, fetches = Verdict(), run.events["fetch"] + run.events["open"]
    for fetch in fetches:
        if fetch["error"] is None:
            is_exact = fetch["sha256"] == run.saved[fetch["key"]]["sha256"]
            verdict.require(is_exact, f"wrong bytes: {describe(fetch)}")
        else:
            is_clean = fetch["error"] and fetch["sha256"] is None
            verdict.require(is_clean, f"no reason, or a file left: {describe(fetch)}")
    failed = sum(it["error"] is not None for it in fetches)
    verdict.figures.append(f"{len(fetches)} fetches, {failed} failed")
    return verdict


def timely(run: Timeline) -> Verdict:
    """P3: with at most a tenth or one zone at fault, transfers succeed and fetches end in time."""
    verdict = Verdict()
    covered = [it for it in run.events["fetch"] if run.is_covered(it)]
    marks = judge_fast.visit_marks(run)
    for fetch in run.events["fetch"]:
        needed = judge_fast.seconds_needed(run, fetch, marks)
        allowed = FETCH_SECONDS_MAX + needed * (needed >= FETCH_SECONDS_MAX)
        is_answered = fetch["error"] is None or run.may_fail(fetch)
        is_timely = is_answered and run.is_in_time(fetch, allowed)
        verdict.require(is_timely, f"late: {describe(fetch)}")
    for key in run.saved.keys() - {it["key"] for it in covered}:
        verdict.require(False, f"never read back: {describe(run.saved[key])}")
    for write in run.writes:
        is_fine = (
            write["error"] is None
            or write.get("is_interrupted")
            or run.may_fail(write)
            or is_rightly_full(run, write)
            or judge_feeds.is_rightly_outdated(run, write)
            or judge_passes.is_rightly_unpaid(run, write)
        )
        verdict.require(is_fine, f"refused: {describe(write)}")
    onsets = [it["start"] for it in run.events["fault"] if it["servers"]]
    # A twin's fetches share its lane, so their waits would say little.
    twins = {it["busy"] for it in run.events["twins"]}
    steady = [
        it for it in covered if it["client"] not in run.fast and "is_tab" not in it
    ]
    groups = {
        "steady": steady,
        "with servers down": list(filter(run.most_down, steady)),
        "hit mid-fetch": [
            it for it in steady if any(it["start"] < at < it["end"] for at in onsets)
        ],
        "with default settings": [
            it for it in covered if it["client"] in run.fast - twins
        ],
        "in a browser": [it for it in covered if "is_tab" in it],
        "with a zone lost": list(filter(run.meets_over_a_tenth, covered)),
    }
    for name, fetches in groups.items():
        waits = [
            run.added_wait(it)
            + run.lane_seconds(it)
            - judge_fast.seconds_needed(run, it, marks)
            for it in fetches
        ]
        if waits:
            verdict.figures.append(f"{len(waits)} {name} (added s: {spread(waits)})")
    if seconds := run.events["machine"]:
        busy = sum(it["idle"] < IDLE_SHARE_MIN for it in seconds) / len(seconds)
        late = spread([it["late"] for it in seconds])
        verdict.figures.append(f"machines full {busy:.1%} of the time (late s: {late})")
    if full := [it for it in run.writes if FULL_MESSAGE.search(it["error"] or "")]:
        verdict.figures.append(f"{len(full)} writes were told that the network is full")
    return verdict


def is_rightly_full(run: Timeline, publish: Event) -> bool:
    """Whether the error says that the network is full, and the record bears that out."""
    holders = run.plan["servers"] * 2 / 3
    room = holders * run.plan.get("slots", 0) * PUBLISH_FILL / (COPIES * COLUMNS)
    spare = run.free_stripes(publish) - stacks(publish)
    return bool(
        FULL_MESSAGE.search(publish["error"]) and spare < UNUSED_SHARE_MAX * room
    )


def seconds_until_lasting(run: Timeline, loss: float, until: float) -> float:
    """From `loss` to the reading from which every one before `until` has 3 copies."""
    seconds, lost = math.inf, run.lost.keys()
    for reading in reversed([it for it in run.readings if it.end < until]):
        blocks = run.saved_blocks(reading.start)
        copies = (len(reading.holders[block] - lost) for block in blocks)
        if reading.start < loss or min(copies, default=0) < COPIES:
            break
        seconds = reading.end - loss
    return seconds


def repaired(run: Timeline) -> Verdict:
    """P4: 3 copies are back in time after each loss or wipe, and after the last they stay."""
    verdict, lost = Verdict(), run.lost
    losses = sorted({*lost.values(), *(it["end"] for it in run.events["erased"])})
    if not losses:
        return verdict
    waits = [seconds_to_repair(run, it) for it in losses]
    for loss, wait in zip(losses, waits, strict=True):
        breach = f"the loss at {loss:.1f} took {wait:.0f} s to repair"
        verdict.require(wait <= HEALING_SECONDS_MAX, breach)
    verdict.figures.append(f"{len(losses)} losses and wipes (s: {spread(waits)})")
    spans = [(losses[-1], math.inf)]
    # A wipe long afterwards does not hide what lacked since the last loss.
    last = max(lost.values(), default=math.inf)
    wipes = [it for it in losses if it > last]
    if wipes and wipes[0] - last > HEALING_SECONDS_MAX:
        spans.append((last, wipes[0]))
    seconds = max(seconds_until_lasting(run, *it) for it in spans)
    verdict.require(seconds <= HEALING_SECONDS_MAX, "copies were not restored in time")
    verdict.figures.append(f"{len(lost)} servers lost, 3 copies within {seconds:.0f} s")
    return verdict


def seconds_to_repair(run: Timeline, loss: float) -> float:
    """Until every block that was saved by then has been seen on 3 servers that were left."""
    short = run.saved_blocks(loss)
    gone = {server for server, since in run.lost.items() if since <= loss}
    for reading in (it for it in run.readings if it.start >= loss):
        short = {it for it in short if len(reading.holders[it] - gone) < COPIES}
        if not short:
            return reading.end - loss
    return math.inf


def bare(run: Timeline) -> Verdict:
    """R10: no reading ever finds a block on a guard."""
    verdict = Verdict()
    for reading in run.readings:
        servers = set().union(*reading.holders.values())
        guards = sorted(it for it in servers if house_of(it) == GUARDS)
        verdict.require(not guards, f"guards {guards} hold blocks at '{reading.name}'")
    verdict.figures.append(f"{len(run.readings)} readings of every disk")
    return verdict


def scattered(run: Timeline) -> Verdict:
    """R16: in the end no block has all its copies in one house, or in one zone."""
    verdict, zones = Verdict(), run.plan.get("zones")
    for reading in run.readings[-1:]:
        for block in run.saved_blocks(reading.start):
            holders = reading.holders[block] - run.lost.keys()
            is_apart = len(set(map(house_of, holders))) > 1 and (
                not zones or len({zone_of(it, zones) for it in holders}) > 1
            )
            verdict.require(is_apart, f"a block is only on {sorted(holders)}")
    verdict.figures.append(f"{verdict.checked} blocks")
    return verdict


def unhidden(run: Timeline) -> Verdict:
    """AIMED: a newcomer gets a file in time while the holders of nine of its columns are taken."""
    verdict = Verdict()
    for raid in run.events["aimed"]:
        fetches = [
            it
            for it in run.events["fetch"]
            if it["key"] == raid["key"] and raid["start"] <= it["start"] <= raid["end"]
        ]
        waits = [run.added_wait(it) + run.lane_seconds(it) for it in fetches]
        figure = f"{raid['taken']} taken: {max(waits, default=math.inf):.1f} s"
        verdict.require(waits and max(waits) <= FETCH_SECONDS_MAX, figure)
        verdict.figures.append(figure)
    return verdict


def tended(run: Timeline) -> Verdict:
    """CHORES: a restored steward, and a new server or steward, soon say that all is well."""
    verdict = Verdict()
    for chore in run.events["chore"]:
        verdict.require(chore["error"] is None, describe(chore))
    if waits := [it["end"] - it["start"] for it in run.events["chore"]]:
        verdict.figures.append(f"{len(waits)} restored or added (s: {spread(waits)})")
    return verdict


def secrets_of(run: Timeline) -> set[str]:
    """What would name a key, file, stripe or client, in lower case."""
    secrets = {MARKER, *(key[-16:].lower() for key in run.saved)}
    secrets |= {name for stripes in run.stripes.values() for name in stripes or []}
    links = {link for it in run.events["links"] for link in it["links"]}
    return secrets | {link.split()[0].rsplit(":", 1)[0] + ":" for link in links}


def noise(run: Timeline) -> Verdict:
    """P5: stores are noise, and logs name no key, file, stripe or client."""
    verdict, seizures, secrets = Verdict(), run.events["seizure"], secrets_of(run)
    for seizure in seizures:
        server, log = f"server {seizure['server']}", seizure["log"].lower()
        drafts = {name for name in seizure["files"] if name.startswith(".tmp")}
        strange = seizure["files"].keys() - SERVER_FILES - drafts
        if run.events["tariff"] and seizure["files"].get("savings", 0) <= SAVINGS_BYTES:
            strange.discard("savings")
        verdict.require(not strange, f"{server} has other files: {strange}")
        leaks = [secret for secret in secrets if secret in log]
        leaks += re.findall(r"[0-9a-z+/_=]{32,}", log)
        verdict.require(not leaks, f"{server} logs {leaks[:3]}")
        verdict.require(log.count("\n") <= LOG_LINES_MAX, f"{server} logs too much")
        if store := seizure["store"]:
            found = store["plain_pages"] + store["plain_blocks"] + store["names"]
            verdict.require(not found, f"{server} has more than noise: {store}")
    stores = [it["store"] for it in seizures if it["store"]]
    pages, blocks = (sum(it[name] for it in stores) for name in ["pages", "blocks"])
    longest = max((it["log"].count("\n") for it in seizures), default=0)
    verdict.figures += [
        f"{len(seizures)} logs of at most {longest} lines",
        f"{len(stores)} stores with {pages} pages and {blocks} blocks",
    ]
    return verdict


def discreet(run: Timeline) -> Verdict:
    """R15: nor do a steward's or the site's log, a server's status or a command's error."""
    verdict, secrets = Verdict(), secrets_of(run)
    places = {"steward": "log", "site": "log", "seizure": "status"}
    places |= dict.fromkeys(
        ["join", "publish", "post", "fetch", "open", "ask"], "error"
    )
    for kind, name in places.items():
        for text in {it[name].lower() for it in run.events[kind] if it[name]}:
            if kind in ("publish", "post"):
                # Before its error, it tells the reporter what it is about to store.
                text = text.split("\nerror: ", 1)[-1]
            leaks = [secret for secret in secrets if secret in text]
            verdict.require(not leaks, f"a {kind}'s {name} holds {leaks[:3]}")
    verdict.figures.append(f"{verdict.checked} texts searched")
    return verdict


def forgetful(run: Timeline) -> Verdict:
    """R21: no client's home holds a file's text, name or key, a title or a feed's address.

    What a reader chose to keep is all there afterwards, with no connection.
    """
    verdict = Verdict()
    for it in run.events["leave"]:
        verdict.require(not it["leaks"], f"{it['client']} keeps {it['leaks']}")
    verdict.figures.append(f"{verdict.checked} homes searched")
    last = {it["client"]: it["entries"] for it in run.events["stories"]}
    for it in run.events["offline"]:
        kept = {entry["title"]: entry["ready"] for entry in it["entries"]}
        lost = [
            old
            for old in last.get(it["client"], [])
            if kept.get(old["title"], -1) < old["ready"]
        ]
        verdict.require(not lost, f"{it['client']} did not keep {lost}")
        verdict.require(not it["sockets"], f"{it['client']} connected while offline")
    stories = sum(len(it["entries"]) for it in run.events["offline"])
    verdict.figures.append(
        f"{stories} kept entries in {len(run.events['offline'])} offline starts"
    )
    return verdict


def kept(run: Timeline) -> Verdict:
    """P7: nothing is evicted, limits hold, refusals are clear and the admitted keep their rate."""
    verdict, moved = Verdict(), 0
    for before, after in pairwise(run.readings):
        erased, evicted = run.erased(before.start, after.end), 0
        for block in run.saved_blocks(before.start):
            holders = after.holders[block] | erased[block]
            gone = (before.holders[block] & after.servers) - holders
            moved += len(gone)
            evicted += bool(gone) and len(holders) < COPIES
        verdict.require(not evicted, f"{evicted} blocks were evicted by '{after.name}'")
    verdict.figures.append(f"{moved} copies left a sound disk")
    for seizure in run.events["seizure"]:
        fits = sum(seizure["files"].values()) <= seizure["capacity"]
        verdict.require(fits, f"server {seizure['server']} passed its capacity")
        is_alive = seizure["status"] or seizure["server"] in run.lost
        has_failed = not is_alive or "panicked" in seizure["log"]
        verdict.require(not has_failed, f"server {seizure['server']} failed by itself")
    for it in run.events["ended"]:
        who = f"servers {it['servers']} and stewards {it['stewards']}"
        verdict.require(False, f"{who} had ended by themselves at {it['start']:.1f}")
    for it in run.events["steward"]:
        verdict.require("panicked" not in it["log"], f"steward {it['steward']} failed")
    refused = [it for it in run.events["join"] if it["error"] is not None]
    for join in refused:
        is_fair = not join["has_room"] and "busy" in join["error"]
        verdict.require(is_fair, f"no clear or due refusal: {describe(join)}")
    if refused:
        slowest = max(it["end"] - it["start"] for it in refused)
        verdict.require(slowest <= REFUSAL_SECONDS_MAX, "a refusal was slow")
        joins = f"{len(refused)} of {len(run.events['join'])} clients"
        verdict.figures.append(f"{joins} refused, within {slowest:.1f} s")
        judge_crowding(run, verdict)
    return verdict


def judge_crowding(run: Timeline, verdict: Verdict) -> None:
    shares = [
        run.lane_seconds(it) / (run.lane_seconds(it) + run.added_wait(it))
        for it in run.events["fetch"]
        if run.lane_seconds(it) >= LONG_FETCH_SECONDS and not run.most_down(it)
    ]
    slowest = min(shares, default=0)
    verdict.require(slowest >= FULL_RATE, f"a fetch got {slowest:.0%} of its lane")
    verdict.figures.append(f"{len(shares)} long fetches at {slowest:.1%} of the lane")
    for first, last in pairwise(it["servers"] for it in run.events["memory"]):
        for server, (pid, peak) in last.items():
            verdict.require(pid == first[server][0], f"server {server} restarted")
            verdict.require(peak <= MEMORY_BYTES_MAX, f"server {server} took {peak} B")
        old, new = (max(peak for _, peak in it.values()) >> 20 for it in [first, last])
        verdict.figures.append(f"peak memory {old} MiB before, {new} MiB after")


PROMISES: dict[str, Callable[[Timeline], Verdict]] = {
    "P1": saved,
    "P2": exact,
    "P3": timely,
    "P4": repaired,
    "P5": noise,
    "P6": judge_links.steady,
    "P7": kept,
    "R7": judge_fast.alike,
    "R8": judge_guards.guarded,
    "R10": bare,
    "R15": discreet,
    "R16": scattered,
    "R18": judge_feeds.faithful,
    "R19": judge_feeds.delivered,
    "R21": forgetful,
    "R22": judge_passes.rationed,
    "R23": judge_fast.rare,
    "R24": judge_passes.thrifty,
    "FOLDERS": judge_folders.truthful,
    "AIMED": unhidden,
    "CHORES": tended,
    "HOLDS": judge_holds.held,
    "R20": judge_calm.silent,
    "CLEAN": judge_calm.cleaned,
    "SPARES": judge_calm.spared,
    "PLANS": judge_calm.billed,
}
# These need a network with no faults, and so have runs of their own.
CALM_ONLY = {"HOLDS", "R20", "CLEAN", "SPARES", "PLANS"}
SIEGE_ONLY = {"AIMED", "CHORES"}


def all_but(*names: str) -> list[str]:
    """Of those that a run under faults can test."""
    return [it for it in PROMISES if it not in {*names, *CALM_ONLY}]


def judge(events: Iterable[Event]) -> dict[str, Verdict]:
    """A promise that the run was meant to test is broken if the record has no evidence for it."""
    run = Timeline(events)
    verdicts = {name: PROMISES[name](run) for name in run.plan["promises"]}
    for verdict in verdicts.values():
        verdict.require(verdict.checked, "the record has no evidence")
    return verdicts
