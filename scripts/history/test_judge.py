"""A sound record must pass, and each doctored one must break the promise that it is aimed at."""

from __future__ import annotations

import unittest
from collections.abc import Callable
from typing import Any

from history.judge import PROMISES, judge
from history.record import MARKER, Event

KEY, STRIPE, ALL = "shelf1qqqqqqqqqqqqqqqqqqqzk", "00aa11bb22cc33dd", (1 << 24) - 1
LINK = "192.0.2.1:50000 198.51.100.1:7400"

Record = dict[str, Event]


def event(kind: str, start: float, end: float, **fields: Any) -> Event:
    return {"kind": kind, "start": start, "end": end, **fields}


def reading(name: str, at: float, holders: str) -> Event:
    disks = {str(n): {STRIPE: ALL} if str(n) in holders else {} for n in range(10)}
    return event("reading", at, at + 1, round=name, disks=disks)


def fetch(start: float, end: float, **fields: Any) -> Event:
    sound = {"client": "c", "lane": "reader", "key": KEY, "error": None, "sha256": "f"}
    return event("fetch", start, end, **sound | fields)


def look(client: str, at: int, counts: dict[str, list[int]]) -> Event:
    return event("links", at, at, client=client, lane="reader", links=counts)


def links(rates: Callable[[int], tuple[int, int]]) -> Record:
    """Idle for 20 s, and then fetching."""
    record, sent, received = {}, 0, 0
    for at in range(41):
        counts = {LINK: [sent, received]}
        record[f"links {at}"] = look("c", at, counts)
        sent, received = sent + rates(at)[0], received + rates(at)[1]
    return record


def sound() -> Record:
    """A publish, a fetch, an outage that fails a fetch, a crowd, and a loss that is repaired."""
    file = {"client": "p", "size": 20 << 15, "sha256": "f", "key": KEY, "error": None}
    store = {"pages": 9, "plain_pages": 0, "blocks": 9, "plain_blocks": 0, "names": 0}
    disk = {"server": "0", "files": {"blocks": 90}, "capacity": 100, "store": store}
    refusal = {"client": "r", "has_room": False, "error": "network busy"}
    return links(lambda _: (3000, 35000)) | {
        "plan": event("plan", 0, 0, servers=10, slots=30, promises=list(PROMISES)),
        "memory before": event("memory", 0, 0, servers={"0": [7, 10 << 20]}),
        "publish": event("publish", 1, 2, **file),
        "first": reading("first", 3, "124"),
        "fetch": fetch(20, 40.5),
        "refusal": event("join", 30, 31, **refusal),
        "memory after": event("memory", 50, 50, servers={"0": [7, 20 << 20]}),
        "outage": event("fault", 100, 100, servers=["4", "5"]),
        "failed fetch": fetch(101, 161, error="offline", sha256=None),
        "mend": event("mend", 170, 170, servers=["4", "5"]),
        "loss": event("fault", 200, 200, servers=["1"]),
        "healed": reading("healed", 300, "1245"),
        "stripes": event("stripes", 400, 400, key=KEY, stripes=[STRIPE]),
        "seizure": event("seizure", 400, 400, log="INFO started\n", **disk),
    }


def changed(name: str, **fields: Any) -> Record:
    record = sound()
    record[name].update(fields)
    return record


def without(prefix: str) -> Record:
    return {name: it for name, it in sound().items() if not name.startswith(prefix)}


def one_column_short() -> Record:
    record = sound()
    record["first"]["disks"]["2"][STRIPE] = ALL >> 1
    return record


def refused(error: str, slots: int) -> Record:
    """One more publish fails. Six holders of 270 slots fit the seeds and the first file."""
    record = changed("plan", slots=slots)
    publish = {"client": "p", "size": 1, "key": None, "error": error}
    return record | {"refused": event("publish", 5, 6, **publish)}


def one_more_link_when_busy() -> Record:
    record = sound()
    for at in range(20, 41):
        record[f"links {at}"]["links"]["192.0.2.1:50001 198.51.100.2:7400"] = [at, at]
    return record


def extra_link(is_open: Callable[[int], bool], *, faults: bool = False) -> Record:
    """Four clients take turns to fetch for 6 s in 20. `is_open` gets the time since one began."""
    record = sound()
    for client, turn in zip("defg", range(0, 20, 5), strict=True):
        for start in range(500 + turn, 600, 20):
            record[f"fetch {start}"] = fetch(start, start + 6, client=client)
        for at in range(480, 601):
            counts = {LINK: [at * 3000, at * 35000]}
            if at >= 500 + turn and is_open((at - turn) % 20):
                counts["192.0.2.1:50001 198.51.100.2:7400"] = [at * 3000, at * 35000]
            record[f"links {client} {at}"] = look(client, at, counts)
    if faults:
        record["raid"] = event("fault", 550, 550, servers=[])
    return record


def one_client_with_extra_link(*seconds: range) -> Record:
    """Three fetch twice near a fault, which is four moments each. Only one has the link."""
    record = sound() | {"raid": event("fault", 520, 520, servers=[])}
    for client in "def":
        for start in [505, 525]:
            record[f"fetch {client} {start}"] = fetch(start, start + 6, client=client)
        for at in range(500, 541):
            counts = {LINK: [at * 3000, at * 35000]}
            if client == "d" and any(at in it for it in seconds):
                counts["192.0.2.1:50001 198.51.100.2:7400"] = [at, at]
            record[f"links {client} {at}"] = look(client, at, counts)
    return record


def with_store(**fields: int) -> Record:
    return changed("seizure", store=sound()["seizure"]["store"] | fields)


DOCTORED: dict[str, dict[str, Record]] = {
    "P1": {
        "one block has two copies": one_column_short(),
        "a key comes with an error": changed("publish", error="failed"),
        "the key leads nowhere": changed("stripes", stripes=None),
        "no disk was read after the key": changed("publish", end=999),
    },
    "P2": {
        "wrong bytes": changed("fetch", sha256="e"),
        "success with no file": changed("fetch", sha256=None),
        "a failure leaves a file": changed("failed fetch", sha256="e"),
        "a failure gives no reason": changed("failed fetch", error=""),
    },
    "P3": {
        "a late fetch": changed("fetch", end=80.5),
        "a failure with a tenth down": changed("outage", servers=["4"]),
        "a failure after the outage": changed("mend", end=100.5),
        "full, with room": refused("the network is full", 400),
        "another error that says full": refused("the local disk is full", 270),
        "a file is never read": without("fetch"),
    },
    "P4": {
        "a copy is only on the lost server": sound()
        | {"healed": reading("healed", 300, "124")},
        "too late": sound() | {"healed": reading("healed", 2001, "1245")},
        "it does not last": sound() | {"last": reading("last", 350, "124")},
        "nothing was lost": without("loss"),
    },
    "P5": {
        "a plain page": with_store(plain_pages=1),
        "a plain block": with_store(plain_blocks=1),
        "a stripe's name on the disk": with_store(names=1),
        "a file for each block": changed("seizure", files={"block-1": 1}),
        "a key in the log": changed("seizure", log=KEY.upper()),
        "a file's name in the log": changed("seizure", log=f"{MARKER}-1"),
        "a stripe in the log": changed("seizure", log=f"got {STRIPE}"),
        "a client in the log": changed("seizure", log="from 192.0.2.1:50001"),
        "a line for each request": changed("seizure", log="read\n" * 500),
    },
    "P6": {
        "it sends more": sound() | links(lambda at: (3000 + 300 * (at >= 20), 35000)),
        "it gets less": sound() | links(lambda at: (3000, 35000 - 3500 * (at >= 20))),
        "it is silent when idle": sound()
        | links(lambda at: (3000 * (at >= 20), 35000 * (at >= 20))),
        "it opens a link": one_more_link_when_busy(),
        "it opens one late": extra_link(lambda at: 3 <= at < 10),
        "it opens one briefly": extra_link(lambda at: at == 1),
        "it opens one near faults": extra_link(lambda at: 3 <= at < 10, faults=True),
        "only one client opens one": one_client_with_extra_link(
            range(505, 512), range(525, 532)
        ),
        "it was not watched": without("links"),
    },
    "P7": {
        "an eviction": sound() | {"healed": reading("healed", 300, "12")},
        "a disk over its limit": changed("seizure", capacity=89),
        "an unclear refusal": changed("refusal", error="offline"),
        "a slow refusal": changed("refusal", end=51),
        "no recovery": changed("refusal", has_room=True),
        "an admitted client is slowed": changed("fetch", end=45),
        "memory grows": changed("memory after", servers={"0": [7, 99 << 20]}),
        "a server restarts": changed("memory after", servers={"0": [8, 20 << 20]}),
    },
    "R10": {"a guard has a copy": sound() | {"first": reading("first", 3, "0124")}},
}


def broken(record: Record) -> list[str]:
    return [name for name, it in judge(record.values()).items() if it.breaches]


class JudgeTest(unittest.TestCase):
    def test_a_sound_record_keeps_every_promise(self) -> None:
        self.assertEqual(broken(sound()), [])

    def test_each_doctored_record_is_caught(self) -> None:
        self.assertEqual(DOCTORED.keys(), PROMISES.keys())
        for promise, records in DOCTORED.items():
            for name, record in records.items():
                with self.subTest(name):
                    self.assertIn(promise, broken(record))

    def test_links_that_open_near_faults_whatever_the_demand_are_excused(self) -> None:
        self.assertEqual(broken(extra_link(lambda at: at % 4 == 0, faults=True)), [])

    def test_a_fault_may_meet_half_of_a_few_moments(self) -> None:
        self.assertEqual(broken(one_client_with_extra_link(range(525, 532))), [])

    def test_a_full_network_may_say_so(self) -> None:
        self.assertEqual(broken(refused("the network is full", 270)), [])

    def test_a_wipe_excuses_only_the_copies_that_it_erased(self) -> None:
        for wiped, expected in [("2", []), ("3", ["P1"])]:
            disks = {wiped: {STRIPE: ALL} if wiped == "2" else {}}
            erased = event("erased", 2.5, 2.5, disks=disks)
            record = one_column_short() | {"erased": erased}
            self.assertEqual(broken(record), expected)
