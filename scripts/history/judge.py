"""Judges a record against each promise. It reads nothing else, and runs none of the product."""

from __future__ import annotations

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from statistics import fmean, median, mode, pvariance

from history.record import MARKER, Event
from history.timeline import (
    COLUMNS,
    COPIES,
    GUARDS,
    PUBLISH_FILL,
    Timeline,
    house_of,
    stacks,
)

FETCH_SECONDS_MAX = 60
HEALING_SECONDS_MAX = 30 * 60
FULL_MESSAGE = "the network is full"
# A network may say that it is full with this share of its room unused.
UNUSED_SHARE_MAX = 0.1
SERVER_FILES = {
    "blocks",
    "identity.key",
    "lock",
    "notices",
    "pid",
    "roster.toml",
    "server.log",
    "server.toml",
}
# A log with a line for each request would have thousands.
LOG_LINES_MAX = 100
WINDOWS_MIN = STEPS_MIN = 10
AGREEING_MIN, AGREEING_SHARE = 3, 2 / 3
# One link might meet a transfer by chance.
CALM_OPENINGS_MAX = 1
DEVIATIONS_MAX = 4
# A window of a second holds a whole number of batches, and may gain or lose one.
RATE_TOLERANCE = 0.05
# A slower look at the counters does not say when they were read.
LOOK_SECONDS_MAX = 0.2
FULL_RATE, LONG_FETCH_SECONDS = 0.9, 10
REFUSAL_SECONDS_MAX = 20
MEMORY_BYTES_MAX = 64 << 20


@dataclass
class Verdict:
    # How many things were checked. With none, the promise was not tested.
    checked: int = 0
    figures: list[str] = field(default_factory=list)
    breaches: list[str] = field(default_factory=list)

    def require(self, holds: object, breach: str) -> None:
        self.checked += 1
        if not holds:
            self.breaches.append(breach)


@dataclass(frozen=True)
class Window:
    """The time between two looks at a client's links."""

    is_busy: bool
    links: int
    # Bytes a second, up and down.
    rates: tuple[float, float]


def describe(event: Event) -> str:
    seconds = event["end"] - event["start"]
    what = f"{event['kind']} by {event['client']} at {event['start']:.1f}"
    return f"{what}, for {seconds:.1f} s (error: {event['error']!r})"


def saved(run: Timeline) -> Verdict:
    """P1: the first reading after a key finds 3 copies of each of its blocks."""
    verdict, soonest = Verdict(), math.inf
    for publish in run.events["publish"]:
        is_saved = publish["error"] is None
        is_plain = bool(publish["key"]) == is_saved and publish["error"] != ""
        verdict.require(is_plain, f"neither a key nor a reason: {describe(publish)}")
    for key, publish in run.saved.items():
        reading = next((it for it in run.readings if it.start >= publish["end"]), None)
        if reading is None or not run.stripes.get(key):
            verdict.require(False, f"its blocks were not found: {describe(publish)}")
            continue
        soonest = min(soonest, reading.start - publish["end"])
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
        f"disks read {soonest:.1f} s after a key at the soonest",
    ]
    return verdict


def exact(run: Timeline) -> Verdict:
    """P2: the published bytes, or a reason and no file."""
    verdict, fetches = Verdict(), run.events["fetch"]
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
    """P3: with at most a tenth at fault, transfers succeed and fetches end in time."""
    verdict = Verdict()
    covered = [it for it in run.events["fetch"] if run.is_covered(it)]
    for fetch in covered:
        lane_seconds = run.lane_seconds(fetch)
        limit = FETCH_SECONDS_MAX - lane_seconds * (lane_seconds < FETCH_SECONDS_MAX)
        verdict.require(run.added_wait(fetch) <= limit, f"late: {describe(fetch)}")
    for key in run.saved.keys() - {it["key"] for it in covered}:
        verdict.require(False, f"never read back: {describe(run.saved[key])}")
    for publish in filter(run.is_covered, run.events["publish"]):
        is_fine = publish["error"] is None or is_rightly_full(run, publish)
        verdict.require(is_fine, f"refused: {describe(publish)}")
    onsets = [it["start"] for it in run.events["fault"] if it["servers"]]
    groups = {
        "in all": covered,
        "with servers down": list(filter(run.most_down, covered)),
        "hit mid-fetch": [
            it for it in covered if any(it["start"] < at < it["end"] for at in onsets)
        ],
    }
    for name, fetches in groups.items():
        if waits := sorted(map(run.added_wait, fetches)):
            p99 = waits[math.ceil(0.99 * len(waits)) - 1]
            figures = (
                f"median {median(waits):.2f}, p99 {p99:.2f}, worst {waits[-1]:.2f}"
            )
            verdict.figures.append(f"{len(waits)} {name} (added s: {figures})")
    return verdict


def is_rightly_full(run: Timeline, publish: Event) -> bool:
    """Whether the error says that the network is full, and the record bears that out."""
    holders = run.plan["servers"] * 2 / 3
    room = holders * run.plan.get("slots", 0) * PUBLISH_FILL / (COPIES * COLUMNS)
    spare = run.free_stripes(publish) - stacks(publish)
    return FULL_MESSAGE in publish["error"] and bool(spare < UNUSED_SHARE_MAX * room)


def repaired(run: Timeline) -> Verdict:
    """P4: in time after the last loss, a reading finds 3 copies on the servers that are left."""
    verdict, lost = Verdict(), run.lost
    if not lost:
        return verdict
    loss, seconds = max(lost.values()), math.inf
    for reading in reversed(run.readings):
        blocks = run.saved_blocks(reading.start)
        copies = (len(reading.holders[block] - lost.keys()) for block in blocks)
        if reading.start < loss or min(copies, default=0) < COPIES:
            break
        seconds = reading.end - loss
    verdict.require(seconds <= HEALING_SECONDS_MAX, "copies were not restored in time")
    verdict.figures.append(f"{len(lost)} servers lost, 3 copies within {seconds:.0f} s")
    return verdict


def bare(run: Timeline) -> Verdict:
    """R10: no reading ever finds a block on a guard."""
    verdict = Verdict()
    for reading in run.readings:
        servers = set().union(*reading.holders.values())
        guards = sorted(it for it in servers if house_of(it) == GUARDS)
        verdict.require(not guards, f"guards {guards} hold blocks at '{reading.name}'")
    verdict.figures.append(f"{len(run.readings)} readings of every disk")
    return verdict


def noise(run: Timeline) -> Verdict:
    """P5: stores are noise, and logs name no key, file, stripe or client."""
    verdict, seizures = Verdict(), run.events["seizure"]
    secrets = {MARKER, *(key[-16:].lower() for key in run.saved)}
    secrets |= {name for stripes in run.stripes.values() for name in stripes or []}
    links = {link for it in run.events["links"] for link in it["links"]}
    secrets |= {link.split()[0].rsplit(":", 1)[0] + ":" for link in links}
    for seizure in seizures:
        server, log = f"server {seizure['server']}", seizure["log"].lower()
        drafts = {name for name in seizure["files"] if name.startswith(".tmp")}
        strange = seizure["files"].keys() - SERVER_FILES - drafts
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


def steady(run: Timeline) -> Verdict:
    """P6: each client sends and receives at one rate, whether it has a transfer or not."""
    verdict, samples, transfers = Verdict(), defaultdict(list), defaultdict(list)
    for sample in run.events["links"]:
        samples[sample["client"]].append(sample)
    for transfer in run.events["fetch"] + run.events["publish"]:
        transfers[transfer["client"]].append(transfer)
    gaps = []
    all_steps: dict[str, list[int]] = defaultdict(list)
    for client, series in samples.items():
        watched = list(windows(series, transfers[client]))
        # Guards' faults change the count of links too, but not whenever a transfer starts or ends.
        steps = [
            (new.links - old.links) * (new.is_busy - old.is_busy)
            for old, new in pairwise(watched)
            if old.is_busy != new.is_busy
        ]
        if not steps:
            continue
        all_steps[f"the {series[0]['lane']} lane"] += steps
        is_calm = all(run.is_calm(it["start"]) for it in series)
        if is_calm or is_beyond_chance(steps):
            all_steps[client] = steps
        usual = mode(it.links for it in watched)
        sides = [
            [it for it in watched if (it.links, it.is_busy) == (usual, is_busy)]
            for is_busy in [True, False]
        ]
        if min(map(len, sides)) < WINDOWS_MIN:
            continue
        for way, name in enumerate(["sends", "receives"]):
            one, other = (middle_mean(it.rates[way] for it in side) for side in sides)
            gaps.append(abs(one - other) / max(one, other))
            breach = f"{client} {name} {one:.0f} B/s busy and {other:.0f} idle"
            verdict.require(gaps[-1] <= RATE_TOLERANCE, breach)
    for name, steps in all_steps.items():
        if abs(median(steps)) >= 1:
            verdict.require(False, f"{name} has links that follow demand")
    if gaps:
        verdict.figures += [
            f"{len(gaps) // 2} clients",
            f"busy and idle differ by at most {max(gaps[::2]):.1%} up",
            f"{max(gaps[1::2]):.1%} down",
        ]
    judge_openings(run, samples, transfers, verdict)
    return verdict


def is_beyond_chance(steps: list[int]) -> bool:
    """Faults can meet half of a few steps, but hardly move nearly all of them one way."""
    agreeing = max(sum(it > 0 for it in steps), sum(it < 0 for it in steps))
    is_lopsided = agreeing >= max(AGREEING_MIN, AGREEING_SHARE * len(steps))
    return is_lopsided or len(steps) >= STEPS_MIN


def windows(samples: list[Event], transfers: list[Event]) -> Iterator[Window]:
    """The busy and the idle ones, less those in which a guard is failing."""
    for first, second in pairwise(samples):
        old, new = first["links"], second["links"]
        if any(it["end"] - it["start"] > LOOK_SECONDS_MAX for it in [first, second]):
            continue
        if not old or old.keys() != new.keys():
            continue
        if any(old[link][1] == new[link][1] for link in old):
            continue
        start, end = ((it["start"] + it["end"]) / 2 for it in [first, second])
        up, down = (sum(new[it][way] - old[it][way] for it in old) for way in [0, 1])
        overlaps = (min(it["end"], end) - max(it["start"], start) for it in transfers)
        share = sum(max(0, it) for it in overlaps) / (end - start)
        if share == 0 or share > 0.5:
            rates = up / (end - start), down / (end - start)
            yield Window(share > 0, len(old), rates)


def judge_openings(
    run: Timeline,
    samples: dict[str, list[Event]],
    transfers: dict[str, list[Event]],
    verdict: Verdict,
) -> None:
    """Every look counts here, so a link may be brief, late, one-way or in another's place."""
    looks: dict[float, list[tuple[bool, int]]] = defaultdict(list)
    for client, series in samples.items():
        calm = 0
        for old, new in pairwise(series):
            opened = len(new["links"].keys() - old["links"].keys())
            is_busy = any(
                it["start"] < new["end"] and old["start"] < it["end"]
                for it in transfers[client]
            )
            looks[new["start"]].append((is_busy, opened))
            calm += opened * is_busy * run.is_calm(new["start"])
        if calm > CALM_OPENINGS_MAX:
            verdict.require(False, f"{client} opened {calm} links during transfers")
    # A fault opens links and lengthens transfers, so compare clients within the same second.
    seen, expected, variance = 0, 0.0, 0.0
    for look in (it for it in looks.values() if len(it) > 1):
        busy, counts = sum(it[0] for it in look), [it[1] for it in look]
        seen += sum(opened for is_busy, opened in look if is_busy)
        expected += busy * fmean(counts)
        variance += pvariance(counts) * busy * (len(look) - busy) / (len(look) - 1)
    deviation = math.sqrt(variance)
    figure = (
        f"busy clients opened {seen} links ({expected:.0f} ± {deviation:.1f} by chance)"
    )
    verdict.figures.append(figure)
    if deviation and abs(seen - expected) > DEVIATIONS_MAX * deviation:
        verdict.require(False, figure)


def middle_mean(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return fmean(ordered[len(ordered) // 5 : -(len(ordered) // 5)])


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
    "P6": steady,
    "P7": kept,
    "R10": bare,
}


def judge(events: Iterable[Event]) -> dict[str, Verdict]:
    """A promise that the run was meant to test is broken if the record has no evidence for it."""
    run = Timeline(events)
    verdicts = {name: PROMISES[name](run) for name in run.plan["promises"]}
    for verdict in verdicts.values():
        verdict.require(verdict.checked, "the record has no evidence")
    return verdicts
