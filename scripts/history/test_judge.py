"""A sound record must pass, and each doctored one must break the promise that it is aimed at."""

from __future__ import annotations

import hashlib
import json
import unittest
from collections.abc import Callable
from typing import Any

from history.judge import all_but, judge
from history.judge_links import windows
from history.record import MARKER, Event
from history.timeline import stacks

KEY, STRIPE, ALL = "shelf1qqqqqqqqqqqqqqqqqqqzk", "00aa11bb22cc33dd", (1 << 24) - 1
LINK = "192.0.2.1:50000 198.51.100.1:7400"
GUARD = LINK.split()[1]
FAST_LINK, FAST_RATE = "192.0.2.1:50002 198.51.100.1:7400", 330_000
NO_ALLOWANCE = "the pass has 0 MiB of its allowance left"
CORRECTED = "this is entry 1 already, and entry 2 corrects it"

Record = dict[str, Event]


def event(kind: str, start: float, end: float, **fields: Any) -> Event:
    return {"kind": kind, "start": start, "end": end, **fields}


def reading(name: str, at: float, holders: str) -> Event:
    disks = {str(n): {STRIPE: ALL} if str(n) in holders else {} for n in range(10)}
    return event("reading", at, at + 1, round=name, disks=disks)


def fetch(start: float, end: float, **fields: Any) -> Event:
    sound = {"client": "c", "lane": "reader", "key": KEY, "error": None, "sha256": "f"}
    return event("fetch", start, end, **sound) | fields


def look(client: str, at: int, counts: dict[str, list[int]]) -> Event:
    counts = {link: [*it, 0] for link, it in counts.items()}
    return event("links", at, at, client=client, lane="reader", links=counts, dials=[])


def links(rates: Callable[[int], tuple[int, int]]) -> Record:
    """Idle for 20 s, and then fetching."""
    record, sent, received = {}, 0, 0
    for at in range(41):
        counts = {LINK: [sent, received]}
        record[f"links {at}"] = look("c", at, counts)
        sent, received = sent + rates(at)[0], received + rates(at)[1]
    return record


def publish(start: float, **fields: Any) -> Event:
    plain = {
        "client": "p",
        "name": "file",
        "size": 20 << 15,
        "sha256": "f",
        "charged": 0,
    }
    plain["quoted"] = stacks(plain | fields)
    return event("publish", start, start + 1, **plain, key=None) | fields


def post(number: int, start: float, **fields: Any) -> Event:
    plain = {
        "client": "p",
        "feed": "f",
        "title": f"t{number}",
        "key": KEY,
        "charged": 1,
    }
    return event(
        "post", start, start + 1, **plain | {"number": number, "error": None} | fields
    )


def entry(number: int, **fields: Any) -> Event:
    plain = {"feed": "f", "title": f"t{number}", "key": KEY, "edition": 15}
    return plain | {"number": number, "ready": True, "forked": False} | fields


def stories(at: float, *entries: Event) -> Event:
    return event("stories", at, at, client="s", entries=list(entries))


def feed() -> Record:
    """Two posts reach a follower, who opens one during the outage."""
    return {
        "follow": event("follow", 0, 0, client="s", lane="reader", feeds=["f"]),
        "post 1": post(1, 7, charged=2),
        "post 2": post(2, 9),
        "list 1": stories(16, entry(1)),
        "list 2": stories(18, entry(2), entry(1)),
        "list 3": stories(390, entry(2), entry(1)),
        "open": fetch(120, 120.1, kind="open", client="s"),
        "leave": event("leave", 400, 400, client="s", leaks=[]),
        "offline": event(
            "offline", 401, 402, client="s", entries=[entry(2), entry(1)], sockets=0
        ),
    }


def found(*paths: str, **fields: Any) -> str:
    claims = {"total": len(paths), "not_indexed": 0, "unchecked": []} | fields
    return json.dumps({"results": [{"path": it} for it in paths]} | claims)


def folder() -> Record:
    def ask(
        what: str, terms: list[str], output: str, error: str | None = None
    ) -> Event:
        fields = {"what": what, "terms": terms, "output": output, "error": error}
        return event("ask", 10, 11, client="s", key=KEY, **fields)

    texts = {"a.txt": "red fox", "b.zip/c.txt": "fox red"}
    return {
        "folder": event("folder", 2, 2, key=KEY, texts=texts),
        "names": ask("list", [], "7\ta.txt\n99\tb.zip\n"),
        "words": ask("search", ["red", "fox"], found(*texts)),
        "phrase": ask("search", ["red fox"], found("a.txt")),
        "one file": ask("only", ["a.txt"], hashlib.sha256(b"red fox").hexdigest()),
        "no file": ask("only", ["d.txt"], "", "the folder has no such file"),
    }


def passes() -> Record:
    """The file, the feed and its pages leave one stripe of six. A thief is refused it."""
    draw = {"pass": "a", "granted": 6, "left": 6}
    return {
        "draw": event("draw", 0, 0, client="p", is_thief=False, **draw),
        "copy": event("draw", 60, 60, client="t", is_thief=True, **draw),
        "theft": publish(61, client="t", name="loot", error=NO_ALLOWANCE),
    }


def visit(
    client: str, start: int, seconds: int, fast: Callable[[int], int], **fields: Any
) -> Record:
    """`fast` gives the bytes that a second link brings in each second of the visit."""
    plain = {
        "client": client,
        "lane": "reader",
        "error": None,
        "is_fast": True,
        "owner": client,
    }
    record = {
        f"join {client}": event("join", start, start, **plain | fields),
        f"leave {client}": event(
            "leave", start + seconds, start + seconds, client=client, leaks=[]
        ),
    }
    received = 0
    for at in range(seconds):
        counts = {LINK: [at * 3400, at * 35000]}
        if fast(at):
            received += fast(at)
            counts[FAST_LINK] = [at * 10_000, received]
        record[f"watch {client} {at}"] = look(client, start + at, counts)
    return record


def fast_for(seconds: int, rate: int = FAST_RATE) -> Callable[[int], int]:
    return lambda at: rate * (at < seconds)


def twins(
    busy: Callable[[int], int], idle: Callable[[int], int] | None = None
) -> Record:
    names: Event = {"idle": "i", "busy": "b", "lane": "reader", "until": 1615}
    return (
        {"twins": event("twins", 1000, 1000, **names)}
        | visit("i", 1000, 616, idle or fast_for(600))
        | visit("b", 1000, 616, busy)
        | {f"work {at}": fetch(at, at + 20, client="b") for at in range(1000, 1620, 20)}
    )


def sound() -> Record:
    """A publish, a fetch, an outage that fails a fetch, a crowd, and a loss that is repaired."""
    store = {"pages": 9, "plain_pages": 0, "blocks": 9, "plain_blocks": 0, "names": 0}
    disk = {"server": "0", "files": {"blocks": 90}, "capacity": 100, "store": store}
    disk |= {"address": GUARD, "machine": "m", "status": "{}"}
    refusal = {
        "client": "r",
        "has_room": False,
        "error": "network busy",
        "is_fast": False,
    }
    return (
        links(lambda _: (3400, 35000))
        | feed()
        | passes()
        | folder()
        | twins(fast_for(600))
        | {
            "plan": event(
                "plan", 0, 0, servers=10, slots=30, grace=20, promises=all_but()
            ),
            "memory before": event("memory", 0, 0, servers={"0": [7, 10 << 20]}),
            "publish": publish(1, key=KEY, error=None, charged=2),
            "first": reading("first", 3, "124"),
            "fetch": fetch(20, 40.5),
            "aimed": event("aimed", 19, 41, key=KEY, taken=1),
            "chore": event("chore", 45, 46, client="added steward", error=None),
            "refusal": event("join", 30, 31, **refusal),
            "memory after": event("memory", 50, 50, servers={"0": [7, 20 << 20]}),
            "outage": event("fault", 100, 100, servers=["4", "5"]),
            "failed fetch": fetch(101, 161, error="offline", sha256=None),
            "mend": event("mend", 170, 170, servers=["4", "5"]),
            "loss": event("fault", 200, 200, servers=["1"]),
            "healed": reading("healed", 300, "1245"),
            "stripes": event("stripes", 400, 400, key=KEY, stripes=[STRIPE]),
            "seizure": event("seizure", 400, 400, log="INFO started\n", **disk),
            "steward": event("steward", 400, 400, steward="0", log="INFO started\n"),
        }
        | {
            f"seizure {n}": event("seizure", 400, 400, log="", **disk)
            | {"server": str(3 * n), "address": f"198.51.100.{n}:7400"}
            for n in range(2, 10)
        }
    )


def changed(name: str, **fields: Any) -> Record:
    record = sound()
    record[name].update(fields)
    return record


def without(*prefixes: str) -> Record:
    return {name: it for name, it in sound().items() if not name.startswith(prefixes)}


def one_column_short() -> Record:
    record = sound()
    record["first"]["disks"]["2"][STRIPE] = ALL >> 1
    return record


def refused(error: str, slots: int) -> Record:
    """One more publish fails. Six holders of 393 slots fit the seeds and the first file."""
    record = changed("plan", slots=slots)
    return record | {"refused": publish(5, name="more", size=1, error=error)}


def listing(*entries: Event) -> Record:
    return sound() | {"list 3": stories(390, *entries)}


def overtaken(**fields: Any) -> Record:
    """The follower also lists a post that was never confirmed, under the second's number."""
    lost = post(3, 8, error="not confirmed", charged=0) | {"number": None}
    both = entry(2, **fields), entry(2, title="t3", **fields)
    record = listing(*both, entry(1)) | {"post 3": lost}
    del record["offline"]
    return record | {
        "early": event("fault", 8, 8, servers=["7", "8"]),
        "over": event("mend", 8.5, 8.5, servers=["7", "8"]),
    }


def arriving_at(time: float) -> Record:
    return sound() | {"list 2": stories(time, entry(2), entry(1))}


def theft(stripes: int, fault: str = "freeze") -> Record:
    """A thief stores this much, after the outage."""
    loot = publish(
        171, client="t", name="loot", size=stripes << 19, key="other", error=None
    )
    return changed("outage", what=fault) | {"loot": loot}


def retried(charged: int, at: float, down: str = "457") -> Record:
    """A file of one stripe is paid for and interrupted, and then interrupted again."""
    record = changed("outage", servers=list(down))
    record["mend"]["servers"] = list(down)
    fields = {"name": "again", "size": 1, "error": "killed", "is_interrupted": True}
    return record | {
        "try 1": publish(at, charged=1, **fields),
        "try 2": publish(at + 2, charged=charged, **fields),
    }


def with_twins(
    busy: Callable[[int], int], idle: Callable[[int], int] | None = None
) -> Record:
    return sound() | twins(busy, idle)


def on_amble(
    extra: Callable[[int], tuple[int, int]] = lambda _: (0, 0),
    *,
    apart_ms: int = 60,
    lossy: range = range(0),
) -> Record:
    """Twins on the beats of `pocket` and `amble`, the busy one's ticks `apart_ms` after the other's.

    `extra` gives how many batches its visit has had beyond those, up and down.
    Its line loses a packet in each of the `lossy` seconds.
    """
    record = sound()
    for client, late_ms in [("i", 0), ("b", apart_ms)]:
        for at in range(616):
            steady, visit = ((at * 1020 + 9000 - late_ms) // it for it in (625, 400))
            up, down = extra(at) if client == "b" else (0, 0)
            links = record[f"watch {client} {at}"]["links"]
            links[LINK][:2] = [900_000 + 343 * steady, 9_000_000 + 2735 * steady]
            if FAST_LINK in links:
                links[FAST_LINK][:2] = [411 * (visit + up), 2631 * (visit + down)]
                links[FAST_LINK][2] = sum(client == "b" and it <= at for it in lossy)
    return record


def leading(batches: int, when: Callable[[int], bool], lost: int = 0) -> Record:
    """Twins in step, but the busy one has had so many more batches at some looks.

    From the 90th second on, its line loses a packet in each of `lost` seconds.
    """
    lossy = range(90, 90 + lost)
    return on_amble(lambda at: (0, batches * when(at)), apart_ms=0, lossy=lossy)


def held_up(first: int, second: int, *, is_lost: bool = True) -> Record:
    """The busy twin gets this much more in two seconds. Its line loses a packet in the first."""
    record = with_twins(
        lambda at: fast_for(600)(at) + {90: first, 91: second}.get(at, 0)
    )
    for at in range(90, 600):
        record[f"watch b {at}"]["links"][FAST_LINK][2] = 2 * is_lost
    return record


def returning(stay: int, *are_fast: bool) -> Record:
    """One home's visits of so many seconds, a second apart."""
    record = sound()
    for number, is_fast in enumerate(are_fast):
        start, fast = 2000 + number * (stay + 1), fast_for(stay * is_fast)
        record |= visit(f"v{number}", start, stay, fast, owner="v")
    return record


def strolling(seconds: int, rate: int) -> Record:
    """A `pocket` visit whose opening was over before the first look."""
    record = visit("w", 3000, seconds, fast_for(seconds, rate), lane="pocket")
    for at in range(seconds):
        record[f"watch w {at}"]["links"][LINK] = [at * 550, at * 4400, 0]
    return sound() | record


def fast_publish(seconds: float) -> Record:
    """The steady lane needs 10 s to send it."""
    fields = {
        "client": "b",
        "name": "fast",
        "size": 22_400,
        "key": "other",
        "error": None,
    }
    return sound() | {"fast": publish(1010, end=1010 + seconds, **fields)}


def losing_tokens(files: int, down: str = "1 7 8 10 11 13", others: int = 0) -> Record:
    """With a tenth of 60 down, each of these files of one stripe takes two tokens."""
    fields = {"size": 1, "error": "killed", "is_interrupted": True, "charged": 2}
    record = changed("loss", servers=down.split())
    record["plan"]["servers"] = 60
    del record["failed fetch"]
    for n in range(others):
        record[f"other {n}"] = publish(50, name=f"other {n}", **fields | {"charged": 1})
    return record | {
        f"lossy {n}": publish(210 + n, name=f"{n}", **fields) for n in range(files)
    }


def leaving_with(left: int) -> Record:
    return sound() | {"end": event("leave", 400, 400, client="p", left=left, leaks=[])}


def one_more_link_when_busy() -> Record:
    record = sound()
    for at in range(20, 41):
        record[f"links {at}"]["links"]["192.0.2.1:50001 198.51.100.2:7400"] = [
            at,
            at,
            0,
        ]
    return record


def extra_link(is_open: Callable[[int], bool], *, faults: bool = False) -> Record:
    """Four clients take turns to fetch for 6 s in 20. `is_open` gets the time since one began."""
    record = sound()
    for client, turn in zip("defg", range(0, 20, 5), strict=True):
        for start in range(500 + turn, 600, 20):
            record[f"fetch {start}"] = fetch(start, start + 6, client=client)
        for at in range(480, 601):
            counts = {LINK: [at * 3400, at * 35000]}
            if at >= 500 + turn and is_open((at - turn) % 20):
                counts["192.0.2.1:50001 198.51.100.2:7400"] = [at * 3400, at * 35000]
            record[f"links {client} {at}"] = look(client, at, counts)
    if faults:
        record |= {
            f"raid {at}": event("fault", at, at, servers=[]) for at in (495, 550)
        }
    return record


def one_client_with_extra_link(*seconds: range) -> Record:
    """Three fetch twice near a fault, which is four moments each. Only one has the link."""
    record = sound() | {"raid": event("fault", 500, 500, servers=[])}
    for client in "def":
        for start in [505, 525]:
            record[f"fetch {client} {start}"] = fetch(start, start + 6, client=client)
        for at in range(500, 541):
            counts = {LINK: [at * 3400, at * 35000]}
            if client == "d" and any(at in it for it in seconds):
                counts["192.0.2.1:50001 198.51.100.2:7400"] = [at, at]
            record[f"links {client} {at}"] = look(client, at, counts)
    return record


def dialling(guards: int) -> Record:
    """One home's two visits reach this many guards between them."""
    record = returning(50, True, True)
    addresses = [f"198.51.100.{n + 1}:7400" for n in range(guards)]
    record["watch v0 1"]["dials"] = addresses[:4]
    record["watch v1 1"]["dials"] = addresses[4:]
    return record


def two_fast_links() -> Record:
    record = sound()
    for at in range(85):
        counts = record[f"watch i {at}"]["links"]
        counts["192.0.2.1:50003 198.51.100.1:7400"] = counts[FAST_LINK]
    return record


def hindered(server: str = "0", what: str = "slow", until: float = 28) -> Record:
    """For the first 8 s of a fetch it receives half. Server 0 is its guard, and 6 a warm one."""
    record = sound() | links(lambda at: (3400, 17500 if 20 <= at < 28 else 35000))
    for at in range(41):
        record[f"links {at}"]["links"]["192.0.2.1:50001 198.51.100.2:7400"] = [
            at,
            at,
            0,
        ]
    return record | {
        "hinder": event("fault", 20, 20, what=what, servers=[server]),
        "ease": event("mend", until, until, servers=[server]),
    }


def second_client(counts: Callable[[int], dict[str, list[int]]]) -> Record:
    """Idle for 40 s and then busy, with no fault near."""
    looks = {f"d {at}": look("d", 3000 + at, counts(at)) for at in range(81)}
    return without("loss") | looks | {"its fetch": fetch(3040, 3080.5, client="d")}


def redialling(seconds: int, server: str = "6", what: str = "freeze") -> Record:
    """Clients try server 6 again after so many seconds, busy or idle."""
    return extra_link(lambda at: at % seconds == 2) | {
        "frozen": event("fault", 410, 410, what=what, servers=[server]),
        "thawed": event("mend", 700, 700, servers=[server]),
    }


def visiting(start: float, seconds: float) -> Record:
    """A visit that began at 1000 fetches what the steady lane brings in 183 s."""
    slow = fetch(start, start + seconds, client="b")
    return changed("publish", size=6_000_000) | {"slow": slow}


def unrepaired(until: float) -> Record:
    return sound() | {
        "healed": reading("short", until - 100, "124"),
        "late": reading("healed", until, "1245"),
    }


def corrected(**repeat: Any) -> Record:
    """Entry 2 corrects entry 1, whose command is then run again."""
    both = entry(2, replaces=1), entry(1, replaced_by=2)
    return changed("post 2", replaces=1) | {
        "list 2": stories(18, *both),
        "list 3": stories(390, *both),
        "repeat": post(1, 12, charged=0, error=CORRECTED) | {"number": None} | repeat,
    }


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
        "a wrong story": changed("open", sha256="e"),
        "success with no file": changed("fetch", sha256=None),
        "a failure leaves a file": changed("failed fetch", sha256="e"),
        "a failure gives no reason": changed("failed fetch", error=""),
    },
    "P3": {
        "a late fetch": changed("fetch", end=80.5),
        "a failure with a tenth down": changed("outage", servers=["4"]),
        "a failure with one zone down": changed("plan", zones=3),
        "a failure after the outage": changed("mend", end=100.5),
        "full, with room": refused("the network is full", 582),
        "another error that says full": refused("the local disk is full", 393),
        "no allowance, with some left": refused(NO_ALLOWANCE, 270),
        "a post fails": changed("post 2", number=None, error="too few answer"),
        "a fetch hangs, and then meets an outage": changed(
            "failed fetch", start=5, end=100.1
        ),
        "a fetch hangs after an outage": sound() | {"hung": fetch(169, 231)},
        "a post fails long after an outage": sound()
        | {"post 3": post(3, 169, error="no answer") | {"number": None, "end": 231}},
        "a visitor waits for the steady lane": visiting(1020, 61),
        "a post is called corrected, and is not": sound()
        | {"repeat": corrected()["repeat"]},
        "a file is never read": without("fetch", "work"),
    },
    "P4": {
        "a copy is only on the lost server": sound()
        | {"healed": reading("healed", 300, "124")},
        "too late": sound() | {"healed": reading("healed", 2001, "1245")},
        "it does not last": sound() | {"last": reading("last", 350, "124")},
        "an earlier loss waits for a later one": unrepaired(3200)
        | {"second loss": event("fault", 3000, 3000, servers=["9"])},
        "a wipe waits for a later loss": unrepaired(3200)
        | {
            "wipe": event("erased", 200, 200, disks={"2": {STRIPE: ALL}}),
            "healed": reading("short", 2900, "14"),
            "loss": event("fault", 3000, 3000, servers=["1"]),
        },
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
        "it sends more": sound() | links(lambda at: (3400 + 340 * (at >= 20), 35000)),
        "it gets less": sound() | links(lambda at: (3400, 35000 - 3500 * (at >= 20))),
        "it is silent when idle": sound()
        | links(lambda at: (3400 * (at >= 20), 35000 * (at >= 20))),
        "it sends bursts": sound()
        | links(lambda at: (34_000 if at >= 20 and at % 5 == 0 else 3400, 35000)),
        "a second client hears nothing when idle": second_client(
            lambda at: {LINK: [3400 * at, 35_000 * max(1, at - 39)]}
        ),
        "a second client keeps no link when idle": second_client(
            lambda at: {LINK: [3400 * at, 35_000 * at]} if at >= 40 else {}
        ),
        "it redials a frozen guard before the timeout": redialling(4),
        "it redials a sound guard": redialling(7, server="9"),
        "it redials a guard whose disk is full": redialling(7, what="fill"),
        "it opens a link": one_more_link_when_busy(),
        "it opens one late": extra_link(lambda at: 3 <= at < 10),
        "it opens one briefly": extra_link(lambda at: at == 1),
        "it opens one near faults": extra_link(lambda at: 3 <= at < 10, faults=True),
        "only one client opens one": one_client_with_extra_link(
            range(505, 512), range(525, 532)
        ),
        "it was not watched": without("links"),
        "it gets less while a warm guard is slowed": hindered(server="6"),
        "it gets less while its guard's disk is slow": hindered(what="slow-disk"),
        "it gets less after its guard is mended": hindered(until=22),
    },
    "P7": {
        "an eviction": sound() | {"healed": reading("healed", 300, "12")},
        "a disk over its limit": changed("seizure", capacity=89),
        "an unclear refusal": changed("refusal", error="offline"),
        "a slow refusal": changed("refusal", end=51),
        "no recovery": changed("refusal", has_room=True),
        "an admitted client is slowed": changed("fetch", end=45),
        "memory grows": changed("memory after", servers={"0": [7, 99 << 20]}),
        "a server has ended": changed("seizure", status=None),
        "a server had ended before a restart": sound()
        | {"ended": event("ended", 99, 99, servers=["4"], stewards=[])},
        "a server has panicked": changed("seizure", log="thread panicked at"),
        "a steward has panicked": changed("steward", log="thread panicked at"),
        "a server restarts": changed("memory after", servers={"0": [8, 20 << 20]}),
    },
    "R7": {
        "one second has more": with_twins(
            lambda at: fast_for(600)(at) + 115_000 * (at == 90)
        ),
        "one second has less": with_twins(
            lambda at: fast_for(600)(at) - 115_000 * (at == 90)
        ),
        "on amble it gets one more batch": on_amble(lambda at: (0, at >= 90)),
        "on amble it sends one more": on_amble(lambda at: (at >= 90, 0)),
        "on amble it gets one less": on_amble(lambda at: (0, -(at >= 90))),
        "on amble two come early": on_amble(lambda at: (0, 2 * (at == 90))),
        "on amble four come early with a loss": leading(4, lambda at: at == 90, 1),
        "on amble ten losses hide a lead": leading(2, lambda at: 90 <= at < 100, 10),
        "on amble two are held for two looks": leading(
            -2, lambda at: at in (90, 91), 2
        ),
        "on amble two are late with no loss": leading(-2, lambda at: at == 90),
        "on amble it leads twice for long": leading(1, lambda at: at // 100 in (1, 3)),
        "on amble it leads every other 3 s": leading(1, lambda at: at // 3 % 2 == 1),
        "on amble it gets one more in step": leading(1, lambda at: at >= 90),
        "bytes come late with no loss": held_up(-115_000, 115_000, is_lost=False),
        "bytes come early": held_up(115_000, -115_000),
        "a loss hides more bytes": held_up(-19_000, 115_000),
        "a loss hides fewer bytes": held_up(-115_000, 19_000),
        "every second has a little more": with_twins(fast_for(600, 335_200)),
        "the busy one's ends later": with_twins(fast_for(602), fast_for(600)),
        "the idle one has none": with_twins(fast_for(600), fast_for(0)),
        "neither has one": with_twins(fast_for(0), fast_for(0)),
        "neither is busy": without("work"),
        "there are no twins": without("twins"),
    },
    "R8": {
        "a link to a holder": changed("seizure", server="1"),
        "a dial to a stranger": changed("links 3", dials=["203.0.113.1:53"]),
        "a ninth guard": dialling(9),
        "a faster lane": sound() | links(lambda _: (3400, 39000)),
        "a slower lane": sound() | links(lambda _: (3000, 35000)),
        "missed ticks are made up": sound()
        | links(lambda at: ({9: 23800}.get(at, 3400 * (not 2 < at < 9)), 35000)),
    },
    "R10": {"a guard has a copy": sound() | {"first": reading("first", 3, "0124")}},
    "R15": {
        "a key in a steward's log": changed("steward", log=KEY),
        "a title in a post's error": changed(
            "post 2", error=f"To post\nerror: {MARKER}"
        ),
        "a stripe in a status": changed("seizure", status=STRIPE),
        "a file's name in an error": changed("failed fetch", error=f"no {MARKER}-1"),
    },
    "R16": {
        "one house has every copy": sound() | {"last": reading("last", 350, "258")},
        "one zone has every copy": changed("plan", zones=1),
    },
    "R18": {
        "a forged entry": listing(entry(3), entry(2), entry(1)),
        "another story under a true title": listing(entry(2, key="other"), entry(1)),
        "an entry in another feed": listing(entry(2, feed="g"), entry(1)),
        "an entry under another number": listing(entry(3, title="t2"), entry(1)),
        "an entry is lost": listing(entry(2)),
        "entries change places": listing(entry(1), entry(2)),
        "an entry is listed twice": listing(entry(2), entry(1), entry(1)),
        "a fork with no cause": listing(entry(2, forked=True), entry(1)),
        "an unmarked fork": overtaken(),
        "a later post has a lower number": changed("post 2", start=5, end=6),
        "two racing posts share a number": sound() | {"post 3": post(2, 9, title="t3")},
        "a repeat prints another number": sound()
        | {"earlier": post(7, 8, title="t2", charged=0)},
        "a repeat is posted anew": sound()
        | {"again": post(3, 12, title="t2", charged=0)},
        "a corrected post is confirmed again": corrected(number=1, error=None),
        "a correction is listed as news": changed("post 2", replaces=1),
        "a corrected entry is listed as current": corrected()
        | {"list 3": stories(390, entry(2, replaces=1), entry(1))},
        "a post hangs": changed("post 2", number=None, error=""),
        "nobody listed anything": without("list"),
    },
    "R19": {
        "an entry is late": arriving_at(91),
        "an entry never comes": sound() | {"post 3": post(3, 11)},
        "its edition is put off": sound()
        | {
            it: stories(390, entry(2, edition=380), entry(1))
            for it in ["list 2", "list 3"]
        },
        "a story is never ready": sound()
        | {
            it: stories(390, entry(2, ready=False), entry(1))
            for it in ["list 2", "list 3"]
        },
        "a ready story needs the network": changed(
            "open", error="offline", sha256=None
        ),
        "a follower was not watched": without("list"),
    },
    "R21": {
        "a home keeps an address": changed("leave", leaks=["follows"]),
        "a kept entry is gone": changed("offline", entries=[entry(2)]),
        "a kept story is gone": changed(
            "offline", entries=[entry(2), entry(1, ready=False)]
        ),
        "an offline client connects": changed("offline", sockets=1),
    },
    "R22": {
        "a draw gives too much": changed("draw", left=7),
        "a draw gives too little": changed("draw", left=5),
        "a thief passes the allowance": theft(3),
        "a thief gets over one more after a loss of disks": theft(9, "wipe"),
        "a thief spends again after a mere crash": theft(8, "kill"),
        "nobody tried": without("theft"),
        "nobody tried before a loss of disks": theft(1, "wipe")
        | {"theft": publish(172, client="t", error=NO_ALLOWANCE)},
    },
    "R23": {
        "a sixth whole one comes in a day": returning(600, *[True] * 6),
        "one is due and does not come": returning(10, True, False),
        "a steady client has one": changed("join i", is_fast=False),
        "one lasts too long": with_twins(fast_for(604), fast_for(604)),
        "a pocket one lasts too long": strolling(620, 6_500),
        "one costs too much": with_twins(*[fast_for(600, 373_800)] * 2),
        "one has two links": two_fast_links(),
        "a publish is faster": fast_publish(9),
        "none was seen": without("watch"),
    },
    "R24": {
        "a file costs too much": changed("publish", charged=3),
        "a post costs too much": changed("post 2", charged=2),
        "a raced post pays for two pages": changed("post 2", start=7.5, charged=3),
        "a second try pays again": retried(1, 50),
        "an outage takes many tokens": retried(2, 110),
        "small faults take many tokens": losing_tokens(2),
        "a token is lost with most of its witnesses up": retried(1, 110, "45"),
        "a token is lost while five holders are down": losing_tokens(
            1, "1 7 8 10 11 12"
        ),
        "calm times make up for lost tokens": losing_tokens(2, others=200),
        "a repeat pays, even in an outage": corrected(start=110, end=111, charged=1),
        "copies cost too much": changed("post 2", copies=2, charged=5),
        "room is bought twice": changed("post 2", copies=2, charged=4)
        | {"post 3": post(3, 11, copies=2, charged=4)},
        "too low a cost is told": changed("publish", quoted=1, charged=1),
        "too high a cost is told": changed("publish", quoted=3),
        "it pays less than it was told": changed("publish", charged=1),
        "it pays before it finds too little left": sound()
        | {"short": publish(5, name="big", error=NO_ALLOWANCE, charged=1)},
        "a token goes between writes": leaving_with(0),
    },
    "FOLDERS": {
        "a list lacks a file": changed("names", output="99\tb.zip\n"),
        "a list has a wrong size": changed("names", output="8\ta.txt\n"),
        "a search misses a file": changed("words", output=found("a.txt")),
        "a phrase matches backwards": changed(
            "phrase", output=found("a.txt", "b.zip/c.txt")
        ),
        "a total is wrong": changed("phrase", output=found("a.txt", total=2)),
        "a file has other bytes": changed("one file", output="e"),
        "a file is denied": changed("no file", terms=["a.txt"]),
        "a removed file comes": changed("one file", terms=["d.txt"]),
        "a search fails": changed("words", output="", error="no answer"),
        "a search hangs, and then meets an outage": changed("words", end=101),
        "a search is late": changed("words", end=71),
    },
    "AIMED": {
        "the file is hidden": changed("aimed", start=100, end=170),
        "the file is late": changed("fetch", end=80.5),
        "nobody could ask": changed("aimed", end=19.5),
    },
    "CHORES": {"it never catches up": changed("chore", error="catching up")},
}


def broken(record: Record) -> list[str]:
    return [name for name, it in judge(record.values()).items() if it.breaches]


class JudgeTest(unittest.TestCase):
    def test_a_sound_record_keeps_every_promise(self) -> None:
        self.assertEqual(broken(sound()), [])

    def test_each_doctored_record_is_caught(self) -> None:
        self.assertEqual(DOCTORED.keys(), set(all_but()))
        for promise, records in DOCTORED.items():
            for name, record in records.items():
                with self.subTest(name):
                    self.assertIn(promise, broken(record))

    def test_links_that_open_near_faults_whatever_the_demand_are_excused(self) -> None:
        self.assertEqual(broken(extra_link(lambda at: at % 4 == 0, faults=True)), [])

    def test_a_fault_may_meet_half_of_a_few_moments(self) -> None:
        self.assertEqual(broken(one_client_with_extra_link(range(525, 532))), [])

    def test_a_frozen_guard_may_be_tried_again_after_each_timeout(self) -> None:
        self.assertEqual(broken(redialling(7)), [])

    def test_a_second_client_may_keep_its_rate(self) -> None:
        record = second_client(lambda at: {LINK: [3400 * at, 35_000 * at]})
        self.assertNotIn("P6", broken(record))

    def test_only_a_fault_explains_the_burst_at_a_change_of_guard(self) -> None:
        def counts(at: int) -> dict[str, list[int]]:
            old, new, burst = min(at, 60), max(0, at - 60), 26_000 * (at > 60)
            return {
                LINK: [3400 * old + 200 * new, 35_000 * old + 200 * new],
                "192.0.2.1:50001 198.51.100.2:7400": [
                    200 * old + 3400 * new + burst,
                    200 * old + 35_000 * new,
                ],
            }

        record = second_client(counts)
        self.assertIn("P6", broken(record))
        record["raid"] = event("fault", 3059, 3059, what="kill", servers=["4"])
        self.assertNotIn("P6", broken(record))

    def test_a_fetch_has_a_minute_after_an_outage(self) -> None:
        self.assertEqual(broken(sound() | {"slow": fetch(169, 230)}), [])

    def test_a_visitor_is_held_to_the_steady_lane_only_after_its_visit(self) -> None:
        self.assertNotIn("P3", broken(visiting(1020, 60)))
        self.assertNotIn("P3", broken(visiting(1600, 200)))

    def test_corrections_and_copies_may_be_posted(self) -> None:
        self.assertEqual(broken(corrected()), [])
        self.assertEqual(broken(sound() | {"again": post(2, 12, charged=0)}), [])
        self.assertEqual(broken(changed("post 2", copies=2, charged=4)), [])

    def test_a_refused_correction_excuses_no_other(self) -> None:
        error = "entry 1 has been corrected already"
        refused = {"number": None, "error": error, "charged": 0, "replaces": 1}
        record = sound() | {"x": post(3, 20) | refused, "y": post(4, 20.5) | refused}
        self.assertIn("P3", broken(record))

    def test_a_late_wipe_hides_no_earlier_lack_of_copies(self) -> None:
        record = sound() | {
            "a": reading("a", 350, "124"),
            "wipe": event("erased", 3000, 3000, disks={"8": {}}),
            "b": reading("b", 3100, "124"),
            "c": reading("c", 3200, "1245"),
        }
        self.assertIn("P4", broken(record))

    def test_pockets_warm_links_may_open_for_25_s_and_no_longer(self) -> None:
        def record(lane: str, seconds: int, burst: int = 0, rate: int = 835) -> Record:
            record = sound() | {"far": fetch(900, 950, client="d", lane=lane)}
            record["farther"] = fetch(950, 1000, client="d", lane=lane)
            for at in range(500, 1001):
                counts = {LINK: [at * 600, at * 4400 + burst * (at > 517)]}
                if at > 505:
                    extra = 20 * (at - 505) + (rate - 20) * min(at - 505, seconds)
                    for guard in [2, 3]:
                        counts[f"192.0.2.1:50001 198.51.100.{guard}:7400"] = [extra] * 2
                record[f"links d {at}"] = look("d", at, counts) | {"lane": lane}
            return record

        self.assertEqual(broken(record("pocket", 25)), [])
        self.assertEqual(broken(record("pocket", 45)), ["P6"])
        self.assertIn("P6", broken(record("reader", 25)))
        self.assertIn("P6", broken(record("pocket", 25, burst=2_000_000)))
        for rate in [700, 970, 1200]:
            self.assertEqual(broken(record("pocket", 25, rate=rate)), ["P6"])

    def test_b3600_a_link_that_is_left_opens_as_a_warm_one_if_that_had_a_cause(
        self,
    ) -> None:
        def is_broken(seconds: int, rate: int = 835, *, has_cause: bool = True) -> bool:
            # It ends before the sound record's first fault.
            record = sound() | {"far": fetch(-100, 0, client="d", lane="pocket")}
            if has_cause:
                record["raid d"] = event("fault", -85, -85, servers=["59"])
                record["mend d"] = event("mend", -75, -75, servers=["59"])
            for at in range(700, 1001):
                before, after = min(at, 920), max(at - 920, 0)
                warm = 20 * after + (rate - 20) * min(after, seconds)
                counts = {
                    LINK: [before * 550 + warm, before * 4400 + warm],
                    "192.0.2.1:50001 198.51.100.2:7400": [
                        before * 20 + after * it for it in (550, 4400)
                    ],
                }
                seen = look("d", at - 1000, counts)
                record[f"links d {at}"] = seen | {"lane": "pocket"}
            return "P6" in broken(record)

        self.assertFalse(is_broken(25))
        self.assertTrue(is_broken(25, has_cause=False))
        self.assertTrue(is_broken(45))
        self.assertTrue(is_broken(25, rate=700))
        self.assertTrue(is_broken(25, rate=1200))

    def test_b3800_changes_of_guard_may_not_follow_demand(self) -> None:
        def is_broken(lag: int) -> bool:
            """It is busy every other 100 s, and changes guard `lag` after each start."""
            record, counts = sound(), [[1, 1], [1, 1]]
            for at in range(2000, 2800):
                turn, age = divmod(at - lag, 200)
                warm = [835 if age < 25 else 20] * 2
                for place, count in enumerate(counts):
                    rates = [550, 4400] if place == turn % 2 else warm
                    counts[place] = [count[way] + rates[way] for way in (0, 1)]
                links = {
                    LINK: counts[0],
                    "192.0.2.1:50001 198.51.100.2:7400": counts[1],
                }
                record[f"links d {at}"] = look("d", at, links) | {"lane": "pocket"}
            for at in range(2000, 2800, 200):
                record[f"far {at}"] = fetch(at, at + 100, client="d", lane="pocket")
            return "P6" in broken(record)

        self.assertFalse(is_broken(40))
        self.assertTrue(is_broken(0))
        self.assertTrue(is_broken(100))

    def test_a_link_that_was_there_at_the_first_look_ends_its_opening_once(
        self,
    ) -> None:
        def rates(rate: int) -> list[int]:
            looks = [
                look("d", at, {LINK: [1 + rate * at] * 2}) | {"lane": "pocket"}
                for at in range(0, 25, 5)
            ]
            return [round(it.rates[0]) for it in windows(looks, [], [])]

        self.assertEqual(rates(835), [20] * 4)
        self.assertEqual(rates(400), [20, 400, 400, 400])

    def test_one_look_can_show_a_visit(self) -> None:
        for received, expected in [(FAST_RATE, []), (35000, ["R23"])]:
            record = sound() | visit("brief", 2000, 1, fast_for(1, received))
            self.assertEqual(broken(record), expected)

    def test_a_pocket_visit_shows_after_its_opening(self) -> None:
        self.assertEqual(broken(strolling(100, 19_600)), [])
        self.assertEqual(broken(strolling(100, 4400)), ["R23"])
        self.assertEqual(broken(strolling(590, 35_000)), ["R23"])

    def test_a_full_network_may_say_so(self) -> None:
        self.assertEqual(broken(refused("the network is full", 393)), [])

    def test_only_an_unconfirmed_post_may_be_overtaken(self) -> None:
        self.assertEqual(broken(overtaken(forked=True)), [])

    def test_an_outage_delays_only_the_entries_that_it_meets(self) -> None:
        self.assertEqual(broken(arriving_at(90)), [])
        for start, expected in [(89, []), (91, ["R19"])]:
            record = arriving_at(200)
            record["outage"]["start"] = start
            self.assertEqual(broken(record), expected)

    def test_a_story_may_queue_only_for_as_long_as_the_others_take(self) -> None:
        for time, expected in [(130, []), (131, ["R19"])]:
            waiting = entry(2, ready=False), entry(1)
            record = arriving_at(time) | {"list 1": stories(16, *waiting)}
            record["outage"]["start"] = record["failed fetch"]["start"] = 140
            self.assertEqual(broken(record), expected)

    def test_losing_many_disks_lets_a_thief_spend_once_more(self) -> None:
        self.assertNotIn("R22", broken(theft(8, "wipe")))

    def test_a_second_try_is_free_but_for_a_token_lost_in_a_fault(self) -> None:
        self.assertEqual(broken(retried(0, 50)), [])
        self.assertEqual(broken(retried(1, 110)), [])

    def test_small_faults_may_take_one_token(self) -> None:
        self.assertEqual(broken(losing_tokens(1)), [])
        self.assertEqual(broken(leaving_with(1)), [])

    def test_a_home_may_reach_eight_guards(self) -> None:
        self.assertEqual(broken(dialling(8)), [])

    def test_a_change_of_guard_is_told_with_its_cause(self) -> None:
        record = sound() | {
            "change": event("changes", 1050, 1050, client="b", counts={"silent": 1}),
            "stall": event("machine", 1047, 1049, name="m", idle=0, late=1.5),
        }
        record["watch b 50"]["links"][LINK][2] = 2
        told = "(silent: 2 packets out of order, a machine 1.50 s late)"
        self.assertIn(told, judge(record.values())["R7"].figures[0])

    def test_a_lost_packet_may_hold_bytes_up_until_the_next_second(self) -> None:
        self.assertEqual(broken(held_up(-115_000, 115_000)), [])

    def test_a_slowed_guard_may_send_less(self) -> None:
        self.assertNotIn("P6", broken(hindered()))

    def test_b3801_a_look_may_fall_between_the_twins_batches_on_amble(self) -> None:
        self.assertNotIn("R7", broken(on_amble()))

    def test_twins_ticks_may_be_any_time_apart_on_amble(self) -> None:
        for apart_ms in 0, 200, 350:
            self.assertNotIn("R7", broken(on_amble(apart_ms=apart_ms)))

    def test_a_lost_packet_may_hold_batches_up_for_one_look_on_amble(self) -> None:
        self.assertNotIn("R7", broken(leading(-2, lambda at: at == 90, 1)))

    def test_twins_may_be_a_moment_apart(self) -> None:
        self.assertEqual(broken(with_twins(fast_for(601))), [])

    def test_fast_starts_may_come_when_they_are_due(self) -> None:
        self.assertEqual(broken(returning(10, *[True] * 12)), [])
        self.assertEqual(broken(returning(600, *[True] * 5, False)), [])
        self.assertNotIn("R23", broken(fast_publish(10)))

    def test_a_wipe_excuses_only_the_copies_that_it_erased(self) -> None:
        for wiped, expected in [("2", []), ("3", ["P1"])]:
            disks = {wiped: {STRIPE: ALL} if wiped == "2" else {}}
            erased = event("erased", 2.5, 2.5, disks=disks)
            record = one_column_short() | {"erased": erased}
            self.assertEqual(broken(record), expected)
