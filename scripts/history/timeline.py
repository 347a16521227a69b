"""What a record says, sorted and joined for the judge."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

from history.record import LANE_RATES, STRIPE_BYTES, Event

COLUMNS, COPIES, SEED_STRIPES = 24, 3, 16
# Server I is in house I mod 3.
HOUSES, GUARDS = {0, 1, 2}, 0
# The share of a disk that publishes may fill.
PUBLISH_FILL = 0.55
# For this long after a fault's or a mend's note, it may move a client's links. What was begun
# just before the note may meet it too.
UNSETTLED_SECONDS, LEAD_SECONDS = 60, 5
# A transfer fails after so long without progress.
PATIENCE_SECONDS = 60

Block = tuple[str, int]
Holders = dict[Block, set[str]]


@dataclass(frozen=True)
class Reading:
    """One round of readings, from all the machines."""

    name: str
    start: float
    end: float
    servers: set[str]
    holders: Holders


def house_of(server: str) -> int:
    return int(server) % len(HOUSES)


def zone_of(server: str, zones: int) -> int:
    return int(server) // len(HOUSES) % zones


def stacks(write: Event) -> int:
    """The new stripes of a post, or of a file that does not compress, with its index."""
    if write.get("kind") == "post":
        # Each copy has a page, and all but the first a story of one stripe.
        return int(2 * write.get("copies", 1) - 1)
    size: int = write["size"]
    return math.ceil((size * 1.002 + 200) / STRIPE_BYTES)


def holders_in(events: Iterable[Event]) -> Holders:
    holders: Holders = defaultdict(set)
    for event in events:
        for server, masks in event["disks"].items():
            for stripe, mask in masks.items():
                for column in range(mask.bit_length()):
                    if mask >> column & 1:
                        holders[stripe, column].add(server)
    return holders


class Timeline:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda it: float(it["start"])):
            self.events[event["kind"]].append(event)
        self.plan = self.events["plan"][0]
        self.saved = {it["key"]: it for it in self.events["publish"] if it["key"]}
        self.writes = self.events["publish"] + self.events["post"]
        self.draws = {it["client"]: it for it in self.events["draw"]}
        self.fast = {it["client"] for it in self.events["join"] if it["is_fast"]}
        self.stripes = {it["key"]: it["stripes"] for it in self.events["stripes"]}
        self.addresses = {it["address"]: it["server"] for it in self.events["seizure"]}

    @cached_property
    def looks(self) -> dict[str, list[Event]]:
        """The looks at each client's links."""
        looks = defaultdict(list)
        for look in self.events["links"]:
            looks[look["client"]].append(look)
        return looks

    @cached_property
    def readings(self) -> list[Reading]:
        rounds = defaultdict(list)
        for event in self.events["reading"]:
            rounds[event["round"]].append(event)
        return [
            Reading(
                name,
                parts[0]["start"],
                max(it["end"] for it in parts),
                {server for it in parts for server in it["disks"]},
                holders_in(parts),
            )
            for name, parts in rounds.items()
        ]

    @cached_property
    def outages(self) -> list[tuple[str, float, float]]:
        """Each server's times at fault. One that was never mended is lost for good."""
        return [
            (server, fault["start"], self.mended(server, fault["start"]))
            for fault in self.events["fault"]
            for server in fault["servers"]
        ]

    @cached_property
    def lost(self) -> dict[str, float]:
        return {server: start for server, start, end in self.outages if end == math.inf}

    def free_stripes(self, publish: Event) -> float:
        """The most that fitted beside the files that were saved or on their way by its end."""
        if "slots" not in self.plan:
            return math.inf
        servers = {
            str(it) for it in range(self.plan["servers"]) if it % len(HOUSES) != GUARDS
        }
        down = self.down_at(publish["start"]) | self.down_at(publish["end"])
        sizes, mean = self.plan.get("slots_of", {}), self.plan["slots"]
        slots = sum(
            math.floor(sizes.get(it, mean) * PUBLISH_FILL) for it in servers - down
        )
        rivals = (
            it
            for it in self.writes
            if it is not publish
            and it["start"] < publish["end"]
            and (it["error"] is None or it["end"] > publish["start"])
        )
        # A post that loses a race has saved a page for each try.
        taken = SEED_STRIPES + sum(
            max(stacks(it), it["charged"] * (it["kind"] == "post")) for it in rivals
        )
        return float(slots / (COPIES * COLUMNS) - taken)

    def mended(self, server: str, after: float) -> float:
        mends = (it for it in self.events["mend"] if it["end"] > after)
        return next((it["end"] for it in mends if server in it["servers"]), math.inf)

    def down_at(self, time: float) -> set[str]:
        return {server for server, start, end in self.outages if start <= time < end}

    @cached_property
    def spells(self) -> list[tuple[float, float, int]]:
        """The spans between changes, with the count of servers at fault in each."""
        times = sorted({time for _, *span in self.outages for time in span})
        return [
            (start, end, len(self.down_at(start))) for start, end in pairwise(times)
        ]

    def most_down(self, event: Event) -> int:
        return max(
            (
                count
                for start, end, count in self.spells
                if start <= event["end"] and event["start"] < end
            ),
            default=0,
        )

    def meets_over_a_tenth(self, event: Event) -> bool:
        return bool(self.most_down(event) * 10 > self.plan["servers"])

    @cached_property
    def disasters(self) -> list[tuple[float, float]]:
        """The spans with over a tenth of the servers at fault, unless all are in one zone."""
        zones = self.plan.get("zones")
        return [
            (start, end)
            for start, end, count in self.spells
            if count * 10 > self.plan["servers"]
            if not zones or len({zone_of(it, zones) for it in self.down_at(start)}) > 1
        ]

    def is_covered(self, event: Event) -> bool:
        """Whether it met no disaster, so that service was promised all through it."""
        return not any(
            start <= event["end"] and event["start"] < end
            for start, end in self.disasters
        )

    def may_fail(self, event: Event) -> bool:
        """Whether a disaster met the last of its time, and so may be why it gave up."""
        start = max(event["start"], event["end"] - PATIENCE_SECONDS)
        return not self.is_covered(event | {"start": start})

    def is_in_time(self, event: Event, seconds: float) -> bool:
        """Whether it ended before it had had so many seconds in a row with no disaster."""
        return bool(
            event["end"] <= self.covered_since(event["start"], seconds) + seconds
        )

    def covered_since(self, start: float, seconds: float) -> float:
        """The first time from `start` that begins so many seconds with no disaster."""
        for first, last in self.disasters:
            if first < start + seconds and start < last:
                start = last
        return start

    def is_calm(self, time: float) -> bool:
        changes = self.events["fault"] + self.events["mend"]
        return not any(
            -LEAD_SECONDS <= time - it["start"] <= UNSETTLED_SECONDS for it in changes
        )

    def faults_at(self, address: str, start: float, end: float) -> set[str]:
        """The kinds of fault that the server with this address had in that time."""
        server = self.addresses.get(address, "")
        return {
            it.get("what", "")
            for it in self.events["fault"]
            if server in it["servers"]
            and it["start"] < end
            and start < self.mended(server, it["start"])
        }

    def erased(self, start: float, end: float) -> Holders:
        return holders_in(
            it for it in self.events["erased"] if start <= it["end"] <= end
        )

    def blocks(self, key: str) -> Iterator[Block]:
        for stripe in self.stripes.get(key) or []:
            for column in range(COLUMNS):
                yield stripe, column

    def saved_blocks(self, before: float) -> set[Block]:
        keys = (key for key, it in self.saved.items() if it["end"] <= before)
        return {block for key in keys for block in self.blocks(key)}

    def lane_seconds(self, fetch: Event) -> float:
        return float(self.saved[fetch["key"]]["size"] / LANE_RATES[fetch["lane"]])

    def added_wait(self, fetch: Event) -> float:
        if fetch["error"] is not None:
            return math.inf
        return float(fetch["end"] - fetch["start"] - self.lane_seconds(fetch))
