"""Judges what each reporter's pass stored and paid."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from history.record import STRIPE_BYTES, Event
from history.timeline import GUARDS, Timeline, house_of, stacks
from history.verdict import Verdict, describe

# Faults after which a witness no longer knows which tokens were spent.
FORGETTING = {"wipe", "rollback"}
# A token whose witnesses are down may be lost: this share of one write's, rounded up.
LOST_SHARE_MAX = 0.1
# With a tenth of the fleet down, under 1% of all tokens have too few witnesses.
NARROW_LOST_SHARE_MAX = 0.01
WITNESSES = 12
# Losses beyond what the holders at fault explain, in standard deviations.
DEVIATIONS_MAX = 4


@dataclass(frozen=True)
class Loss:
    """What was paid of the price of one file or post, and how many more tokens went on it."""

    price: int
    lost: int
    # Whether it met over a tenth of the servers at fault.
    is_wide: bool
    # That one of its tokens had too few witnesses.
    chance: float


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


def chance_unwitnessed(run: Timeline, write: Event) -> float:
    """That half of a token's witnesses were at fault, at the worst time of this write."""

    def holders(servers: Iterable[str]) -> int:
        return sum(house_of(it) != GUARDS for it in servers)

    times = (
        start
        for start, end, _ in run.spells
        if start <= write["end"] and write["start"] < end
    )
    fleet = holders(map(str, range(run.plan["servers"])))
    down = min(fleet, max((holders(run.down_at(it)) for it in times), default=0))
    seats = min(WITNESSES, fleet)
    ways = (
        math.comb(down, it) * math.comb(fleet - down, seats - it)
        for it in range(math.ceil(seats / 2), seats + 1)
    )
    return sum(ways) / math.comb(fleet, seats)


def rationed(run: Timeline) -> Verdict:
    """R22: a pass stores its allowance and no more."""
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


def thrifty(run: Timeline) -> Verdict:
    """R24: allowance goes only on what was asked for, once, at a cost that was told first."""
    verdict, tries = Verdict(), defaultdict(list)
    owners = {name: it for name, it in run.draws.items() if not it["is_thief"]}
    for write in (it for it in run.writes if it["client"] in owners):
        tries[write.get("name") or write["title"]].append(write)
        if write["error"] and "allowance" in reason(write):
            verdict.require(
                not write["charged"], f"paid, and refused: {describe(write)}"
            )
    losses = [judge_tries(run, its, verdict) for its in tries.values()]
    # Only a wide outage can take the witnesses of many tokens.
    narrow = [it for it in losses if not it.is_wide]
    lost, paid = sum(it.lost for it in narrow), sum(it.price for it in narrow)
    breach = f"{lost} of {paid} tokens were lost with at most a tenth down"
    expected = sum(it.price * it.chance for it in narrow)
    explained = expected + DEVIATIONS_MAX * math.sqrt(expected)
    verdict.require(
        lost <= math.ceil(min(explained, NARROW_LOST_SHARE_MAX * paid)), breach
    )
    for leave in (it for it in run.events["leave"] if it["client"] in owners):
        own = (it for it in run.writes if it["client"] == leave["client"])
        gone = owners[leave["client"]]["left"] - leave["left"]
        stray = gone - sum(it["charged"] for it in own)
        verdict.require(not stray, f"{leave['client']} lost {stray} between writes")
    repeated = sum(len(it) > 1 and it[0]["charged"] > 0 for it in tries.values())
    verdict.figures += [
        f"{repeated} files were paid for and tried again",
        f"{lost} of {paid} tokens lost with up to a tenth down",
        f"{sum(it.lost for it in losses) - lost} in wider outages",
    ]
    return verdict


def pays_for_room(run: Timeline, feed: str) -> Event | None:
    """The one post that may have bought the room that a feed needs once it has copies."""
    posts = [it for it in run.events["post"] if it["feed"] == feed]
    since = min(
        (it["start"] for it in posts if it.get("copies", 1) > 1), default=math.inf
    )
    founded = min(
        (it["end"] for it in posts if it["number"] is not None), default=math.inf
    )
    dearer = (
        it for it in posts if it["charged"] > stacks(it) + (it["start"] <= founded)
    )
    return next((it for it in dearer if it["end"] > since), None)


def judge_tries(run: Timeline, tries: list[Event], verdict: Verdict) -> Loss:
    """All tries at one file or post cost what one does."""
    done = next((at for at, it in enumerate(tries) if it["error"] is None), len(tries))
    for it in tries[done + 1 :]:
        verdict.require(not it["charged"], f"a repeat paid again: {describe(it)}")
    first, tries = tries[0], tries[: done + 1]
    price, is_wide = stacks(first), any(map(run.meets_over_a_tenth, tries))
    chance = max(chance_unwitnessed(run, it) for it in tries)
    slack = math.ceil(LOST_SHARE_MAX * price) * (chance > 0)
    if first["kind"] == "post":
        # A new feed costs one more.
        price += not any(
            it["feed"] == first["feed"]
            and it["number"] is not None
            and it["end"] < first["start"]
            for it in run.events["post"]
        )
        price += first is pays_for_room(run, first["feed"])
        # A poster that loses its turn in an outage makes a second page.
        slack += is_wide
    else:
        # The size of a file's index is not known here to the byte.
        is_right = first["size"] / STRIPE_BYTES <= first["quoted"] <= price
        verdict.require(is_right, f"a wrong cost: {describe(first)}")
        price = min(price, first["quoted"])
    for it in (it for it in tries if "quoted" in it):
        breach = f"told {it['quoted']} and paid {it['charged']}: {describe(it)}"
        verdict.require(it["charged"] <= it["quoted"] + slack, breach)
    charged = sum(it["charged"] for it in tries)
    breach = f"paid {charged} for {price} in {len(tries)} tries: {describe(first)}"
    verdict.require(charged <= price + slack, breach)
    if first["kind"] == "publish" and tries[-1]["key"]:
        verdict.require(charged >= price, breach)
    return Loss(min(price, charged), max(0, charged - price), is_wide, chance)
