"""Judges P6 from the kernel's counts of the bytes on each client's links."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise, permutations
from statistics import fmean, median, pvariance

from history.record import Event
from history.timeline import Timeline
from history.verdict import Verdict

WINDOWS_MIN = STEPS_MIN = 10
AGREEING_MIN, AGREEING_SHARE = 3, 2 / 3
# One link might meet a transfer by chance.
CALM_OPENINGS_MAX = 1
DEVIATIONS_MAX = 4
# A window of a second holds a whole number of batches, and may gain or lose one.
RATE_TOLERANCE = 0.05
# A slower look at the counters does not say when they were read.
LOOK_SECONDS_MAX = 0.2
# A new link runs faster for this long. `judge_openings` checks when links open.
OPENING_SECONDS = 2
# A warm link on `pocket` opens for longer, with a batch of this size each way on every tick.
WARMING_SECONDS, WARMING_BATCH, WARMING_TICK = 25, 522, 0.625
# Its bytes a second after that.
WARM_RATE = 20.4
# What an active link on `pocket` receives on every tick.
ACTIVE_BATCH = 2735
# At a change of guard both links run faster, within this time of the look that shows it.
CHANGE_SECONDS = 3
# One look's time holds under two of this lane's batches.
POCKET_LOOKS = 5
# The faults that hold up a guard's batches and leave its links open.
HINDERING = {"slow", "freeze", "cut", "cut-in", "cut-out", "cut-one-way"}
# A link that is silent for this long is closed.
SILENCE_SECONDS = 6


@dataclass(frozen=True)
class Window:
    """The time between two looks at a client's links."""

    is_busy: bool
    links: int
    # Bytes a second, up and down.
    rates: tuple[float, float]
    is_opening: bool
    span: tuple[float, float]
    # The bytes from each guard's address.
    received: dict[str, int]

    @property
    def guard(self) -> str:
        return max(self.received, key=lambda it: self.received[it])

    @property
    def silent(self) -> list[str]:
        return [guard for guard, count in self.received.items() if not count]


@dataclass(frozen=True)
class Handover:
    """Another link became active `at` that time. The one that was `left` then opens as a warm one."""

    at: float
    left: str
    warm_at: float


def steady(run: Timeline) -> Verdict:
    """P6: each steady client sends and receives at one rate, whether it has a transfer or not."""
    verdict, transfers = Verdict(), defaultdict(list)
    # The others have two rates. `judge_fast` compares them with their twins.
    samples = {
        name: it for name, it in run.looks.items() if it and name not in run.fast
    }
    for transfer in run.events["fetch"] + run.events["ask"] + run.writes:
        transfers[transfer["client"]].append(transfer)
    gaps = {}
    all_steps: dict[str, list[int]] = defaultdict(list)
    for client, series in samples.items():
        stride = POCKET_LOOKS if series[0]["lane"] == "pocket" else 1
        handed = handovers(run, series)
        judge_handovers(client, handed, transfers[client], verdict)
        watched = list(windows(series[::stride], transfers[client], handed))
        # Guards' faults change the count of links too, but not whenever a transfer starts or ends.
        steps = [
            (new.links - old.links) * (new.is_busy - old.is_busy)
            for old, new in pairwise(it for it in watched if not it.silent)
            if old.is_busy != new.is_busy
        ]
        if own := judge_rates(run, client, watched, handed, verdict):
            gaps[client] = own
        elif could_be_compared(run, series[::stride], transfers[client]):
            verdict.require(False, f"{client} is never busy and idle with like links")
        if not steps:
            continue
        all_steps[f"the {series[0]['lane']} lane"] += steps
        is_calm = all(run.is_calm(it["start"]) for it in series)
        if is_calm or is_beyond_chance(steps):
            all_steps[client] = steps
    for name, steps in all_steps.items():
        if abs(median(steps)) >= 1:
            verdict.require(False, f"{name} has links that follow demand")
    if gaps:
        verdict.figures += [
            f"{len(gaps)} clients",
            f"busy and idle differ by at most {max(max(it[::2]) for it in gaps.values()):.1%} up",
            f"{max(max(it[1::2]) for it in gaps.values()):.1%} down",
        ]
    judge_openings(run, samples, transfers, verdict)
    judge_redials(run, samples, verdict)
    return verdict


def judge_rates(
    run: Timeline,
    client: str,
    watched: list[Window],
    handed: list[Handover],
    verdict: Verdict,
) -> list[float]:
    """Returns the gaps between busy and idle, up and down by turns."""
    settled = [it for it in watched if not (it.is_opening or is_hindered(run, it))]
    changes = [
        (old.span[1] - CHANGE_SECONDS, new.span[1] + CHANGE_SECONDS)
        for old, new in pairwise(watched)
        if old.guard != new.guard
        and has_cause(run, new.guard, old.span[0], new.span[1])
    ]
    changes += [(it.at - CHANGE_SECONDS, it.at + CHANGE_SECONDS) for it in handed]
    # A plain mean shows rare bursts, so it must leave out those of a change of guard.
    unchanged = [
        it
        for it in settled
        if not any(start < it.span[1] and it.span[0] < end for start, end in changes)
        if not any(run.faults_at(guard, *it.span) & HINDERING for guard in it.received)
    ]
    return [
        *compare(f"{client} usually", settled, middle_mean, verdict),
        *compare(f"{client} on average", unchanged, fmean, verdict),
    ]


def has_cause(run: Timeline, guard: str, start: float, end: float) -> bool:
    """For a change to `guard`: whether servers were at fault, or that guard had been."""
    return bool(
        run.most_down({"start": start, "end": end}) or run.faults_at(guard, 0, end)
    )


def compare(
    who: str,
    watched: list[Window],
    average: Callable[[Iterable[float]], float],
    verdict: Verdict,
) -> Iterator[float]:
    """Busy against idle, for each count of links."""
    for links in {it.links for it in watched}:
        sides = [
            [it for it in watched if (it.links, it.is_busy) == (links, is_busy)]
            for is_busy in [True, False]
        ]
        if min(map(len, sides)) < WINDOWS_MIN:
            continue
        for way, name in enumerate(["sends", "receives"]):
            one, other = (average(it.rates[way] for it in side) for side in sides)
            gap = abs(one - other) / max(one, other, 1)
            breach = f"{who} {name} {one:.0f} B/s busy and {other:.0f} idle"
            verdict.require(gap <= RATE_TOLERANCE, breach)
            yield gap


def could_be_compared(
    run: Timeline, samples: list[Event], transfers: list[Event]
) -> bool:
    """Whether it was busy, and idle, for three times as long as is needed, with no fault near."""
    shares = [
        busy_share(old["start"], new["start"], transfers)
        for old, new in pairwise(samples)
        if run.is_calm(new["start"]) and not run.down_at(new["start"])
    ]
    return min(shares.count(0), sum(it > 0.5 for it in shares)) >= 3 * WINDOWS_MIN


def is_hindered(run: Timeline, window: Window) -> bool:
    """Whether the test had slowed, frozen or cut off its active guard, or one that was silent."""
    guards = [window.guard, *window.silent]
    return any(run.faults_at(it, *window.span) & HINDERING for it in guards)


def busy_share(start: float, end: float, transfers: list[Event]) -> float:
    overlaps = (min(it["end"], end) - max(it["start"], start) for it in transfers)
    return float(sum(max(0, it) for it in overlaps) / (end - start))


def is_quick(look: Event) -> bool:
    return bool(look["end"] - look["start"] <= LOOK_SECONDS_MAX)


def is_beyond_chance(steps: list[int]) -> bool:
    """Faults can meet half of a few steps, but hardly move nearly all of them one way."""
    agreeing = max(sum(it > 0 for it in steps), sum(it < 0 for it in steps))
    is_lopsided = agreeing >= max(AGREEING_MIN, AGREEING_SHARE * len(steps))
    return is_lopsided or len(steps) >= STEPS_MIN


def handovers(run: Timeline, looks: list[Event]) -> list[Handover]:
    """The changes of guard on `pocket` that had a cause. They are read from every look, since a
    window is too long to show one near its end."""
    if looks[0]["lane"] != "pocket":
        return []
    active: dict[str, list[float]] = defaultdict(list)
    for old, new in pairwise(looks):
        for link in old["links"].keys() & new["links"].keys():
            if new["links"][link][1] - old["links"][link][1] >= ACTIVE_BATCH:
                active[link].append(new["start"])
    terms = [(link, *it) for link, times in active.items() for it in unbroken(times)]
    return [
        Handover(start, left, end)
        for (left, began, end), (heir, start, until) in permutations(terms, 2)
        if began < start <= end + CHANGE_SECONDS and end <= until
        if has_cause(run, heir.split()[1], start - CHANGE_SECONDS, start)
    ]


def judge_handovers(
    client: str, handed: list[Handover], transfers: list[Event], verdict: Verdict
) -> None:
    """Their bytes are left out of the rates, so their times must not follow demand either."""

    def is_busy(at: float) -> bool:
        return busy_share(at - 1, at, transfers) > 0

    met = sum(is_busy(it.at - CHANGE_SECONDS) != is_busy(it.at + 1) for it in handed)
    if met >= max(AGREEING_MIN, AGREEING_SHARE * len(handed)):
        verdict.require(False, f"{client} changed guard {met} times as demand changed")


def unbroken(times: list[float]) -> list[tuple[float, float]]:
    """The first and the last of each run of times that are near each other."""
    gaps = pairwise([-math.inf, *times, math.inf])
    breaks = [(old, new) for old, new in gaps if new - old > CHANGE_SECONDS]
    return [(first, last) for (_, first), (last, _) in pairwise(breaks)]


def windows(
    samples: list[Event], transfers: list[Event], handed: list[Handover]
) -> Iterator[Window]:
    """The busy and the idle ones, less those in which a link came or went."""
    opened: dict[str, float] = {}
    slowed: set[str] = set()
    for first, second in pairwise(samples):
        old, new = first["links"], second["links"]
        for handover in handed:
            if first["start"] < handover.warm_at <= second["start"]:
                opened[handover.left] = second["start"]
                slowed.discard(handover.left)
        for link in new:
            if new[link][1] and not old.get(link, (0, 0))[1]:
                opened[link] = second["start"]
        if not (is_quick(first) and is_quick(second)):
            continue
        if not old or old.keys() != new.keys():
            continue
        start, end = ((it["start"] + it["end"]) / 2 for it in [first, second])
        gains = {it: [new[it][way] - old[it][way] for way in [0, 1]] for it in old}
        for link in gains if first["lane"] == "pocket" else []:
            age = first["start"] - opened.get(link, samples[0]["start"])
            surplus = [
                it / WARMING_BATCH - (end - start) / WARMING_TICK for it in gains[link]
            ]
            if link not in slowed and is_warming(
                surplus, age, end - start, link in opened
            ):
                gains[link] = [WARM_RATE * (end - start)] * 2
            # An opening ends once.
            if min(surplus) < -1 and link not in opened:
                slowed.add(link)
        up, down = (sum(it[way] for it in gains.values()) for way in [0, 1])
        share = busy_share(start, end, transfers)
        if share == 0 or share > 0.5:
            rates = up / (end - start), down / (end - start)
            latest = max(opened.values(), default=-math.inf)
            is_opening = first["start"] < latest + OPENING_SECONDS
            received: dict[str, int] = defaultdict(int)
            for link in old:
                received[link.split()[1]] += new[link][1] - old[link][1]
            yield Window(share > 0, len(old), rates, is_opening, (start, end), received)


def is_warming(
    surplus: list[float], age: float, seconds: float, saw_start: bool
) -> bool:
    """Whether a link kept to that opening's beat, within a batch. It was first seen `age` ago."""
    # It may have begun a whole window before it was seen.
    may_have_ended = not saw_start or age + 2 * seconds > WARMING_SECONDS
    is_whole = may_have_ended or min(surplus) >= -1
    return age < WARMING_SECONDS and max(surplus) <= 1 and is_whole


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
            opened = new["links"].keys() - old["links"].keys()
            is_busy = any(
                it["start"] < new["end"] and old["start"] < it["end"]
                for it in transfers[client]
            )
            looks[new["start"]].append((is_busy, len(opened)))
            if opened and is_busy and run.is_calm(new["start"]):
                # `judge_redials` counts the tries at a frozen guard.
                calm += sum(not is_frozen(run, it, new) for it in opened)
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


def is_frozen(run: Timeline, link: str, look: Event) -> bool:
    return "freeze" in run.faults_at(link.split()[1], look["start"], look["end"])


def judge_redials(
    run: Timeline, samples: dict[str, list[Event]], verdict: Verdict
) -> None:
    """A frozen guard's kernel takes each try, and the next must wait for that one's timeout."""
    waits = []
    for client, series in samples.items():
        tried: dict[str, float] = {}
        for old, new in pairwise(series):
            opened = new["links"].keys() - old["links"].keys()
            for guard in (it.split()[1] for it in opened if is_frozen(run, it, new)):
                if guard in tried:
                    waits.append(new["end"] - tried[guard])
                    breach = f"{client} redialled a frozen guard within {waits[-1]:.1f} s, at {new['start']:.1f}"
                    if waits[-1] < SILENCE_SECONDS:
                        verdict.require(False, breach)
                tried[guard] = old["start"]
    if waits:
        verdict.figures.append(
            f"{len(waits)} redials of a frozen guard, the soonest within {min(waits):.0f} s"
        )


def middle_mean(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return fmean(ordered[len(ordered) // 5 : -(len(ordered) // 5)])
