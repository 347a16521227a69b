"""Like `test_judge`, for the promises that have runs with no faults."""

from __future__ import annotations

import unittest
from collections.abc import Callable
from typing import Any

from history.judge import CALM_ONLY, judge
from history.test_judge import (
    ALL,
    KEY,
    LINK,
    STRIPE,
    Record,
    broken,
    event,
    fetch,
    look,
    publish,
)
from history.test_judge import sound as under_faults

READER, FIELD = (3430, 34670), (136_100, 337_420)
ORIGINAL = {"sha256": "o", "pixels": "p", "is_marked": True}
COPY = {"sha256": "f", "pixels": "p", "is_marked": False}
# Each way, this plan has 1,000 bytes a second.
MONTHLY_BYTES = 2000 * 31 * 24 * 3600


def holding(rates: Callable[[int], tuple[int, int]]) -> Record:
    record, counts = {}, [0, 0]
    for at in range(500, 4300):
        record[f"links {at}"] = look("c", at, {LINK: counts})
        counts = [counts[way] + rates(at)[way] for way in (0, 1)]
    return record


def held(begins: int = 600, ends: int = 4200, rates: tuple[int, int] = FIELD) -> Record:
    return holding(lambda at: rates if begins <= at < ends else READER)


def on(servers: str) -> dict[str, dict[str, int]]:
    return {it: {STRIPE: ALL} for it in servers}


def sound(slots: int = 1000) -> Record:
    """The file takes 20 s on `reader`, and 2 s on `field`. Its 72 copies lie in so many `slots`."""
    return held() | {
        "plan": event("plan", 0, 0, slots_of={"1": slots}, promises=sorted(CALM_ONLY)),
        "publish": publish(1, key=KEY, error=None),
        "stripes": event("stripes", 9, 9, key=KEY, stripes=[STRIPE]),
        "hold": event("hold", 510, 510, client="c", lane="reader"),
        "first mark": fetch(590, 602),
        "last mark": fetch(4198.2, 4203),
        "story": event("reads", 20, 30, what="open", count=0),
        "other": event("reads", 40, 50, what="fetch", count=4),
        "clean": event("clean", 0, 1, client="a.jpg", error=None, copy=COPY)
        | {"before": ORIGINAL, "after": ORIGINAL},
        "spares": event("spares", 60, 61, round="r", disks=on("124"), spares=on("578")),
        "tariff": event("tariff", 0, 0, monthly_bytes=MONTHLY_BYTES),
        "bill 1": event("bill", 10, 10, sent=[9000, 5], received=[5, 9000]),
        "bill 2": event("bill", 20, 20, sent=[9000, 5], received=[5, 9000]),
    }


def changed(name: str, slots: int = 1000, **fields: Any) -> Record:
    record = sound(slots)
    record[name].update(fields)
    return record


DOCTORED: dict[str, dict[str, Record]] = {
    "HOLDS": {
        "it begins early": sound() | held(begins=597),
        "it begins late": sound() | held(begins=606),
        "it ends early": sound() | held(ends=4197),
        "it waits for a fetch to end": sound() | held(ends=4206),
        "it sends more": sound() | held(rates=(141_000, FIELD[1])),
        "it receives less": sound() | held(rates=(FIELD[0], 325_000)),
        "a fetch keeps its slow pace": changed("first mark", end=610),
        "a fetch begins again at the end": changed("last mark", end=4220),
        "a fetch fails": changed("last mark", error="the lane changed"),
        "a publish fails": sound() | {"lost": publish(599.5, error="too large")},
    },
    "R20": {
        "a story is read again": changed("story", count=1),
        "the count shows nothing": changed("other", count=0),
    },
    "CLEAN": {
        "the name stays": changed("clean", copy=COPY | {"is_marked": True}),
        "the pixels change": changed("clean", copy=COPY | {"pixels": "q"}),
        "the original changes": changed("clean", after=COPY),
        "another file is published": changed("clean", copy=COPY | {"sha256": "g"}),
        "it is refused": changed("clean", copy=None, error="damaged"),
        "there was no name": changed("clean", before=COPY, after=COPY),
    },
    "SPARES": {
        "two with room for three": changed("spares", spares=on("57")),
        "one in a full network": changed("spares", slots=130, spares=on("5")),
        "a holder keeps one": changed("spares", spares=on("157")),
        "it is too full to tell": sound(slots=100),
    },
    "PLANS": {
        "it sends too much early on": changed("bill 1", sent=[10_100, 5]),
        "it receives too much": changed("bill 2", received=[20_200, 9000]),
        "it is hardly used": changed("tariff", monthly_bytes=2 * MONTHLY_BYTES),
    },
}


class CalmJudgeTest(unittest.TestCase):
    def test_a_sound_record_keeps_every_promise(self) -> None:
        self.assertEqual(broken(sound()), [])

    def test_each_doctored_record_breaks_its_own_promise(self) -> None:
        self.assertEqual(DOCTORED.keys(), CALM_ONLY)
        for promise, records in DOCTORED.items():
            for name, record in records.items():
                with self.subTest(name):
                    self.assertEqual(broken(record), [promise])

    def test_two_spare_copies_do_in_a_full_network(self) -> None:
        self.assertEqual(broken(changed("spares", slots=130, spares=on("57"))), [])

    def test_only_a_server_with_a_plan_has_savings_and_they_are_small(self) -> None:
        def is_broken(size: int, *, has_plan: bool) -> bool:
            record = under_faults()
            record["seizure"]["files"] = {"savings": size}
            if has_plan:
                record["tariff"] = sound()["tariff"]
            return bool(judge(record.values())["P5"].breaches)

        self.assertFalse(is_broken(15, has_plan=True))
        self.assertTrue(is_broken(16, has_plan=True))
        self.assertTrue(is_broken(15, has_plan=False))
