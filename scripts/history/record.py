"""A record is JSON lines. Each event has a `kind`, and a `start` and `end` in Unix seconds.

kind      other fields
plan      servers, slots: of the mean disk, slots_of: each holder's, grace, zones, promises: what the run is meant to test
join      client, lane, error, has_room, is_fast: it has --no-steady, owner: the same for all visits of one home
twins     lane, idle, busy, until: two clients that started together, and are watched until then
hold      client, lane: its own. It asked to hold `field` for an hour
draw      client, pass, granted, left: its allowance in stripes, and is_thief if another home has the pass
publish   client, name, size, sha256, key, error, quoted and charged: stripes of allowance, is_interrupted
folder    key, texts: of each file in it
ask       client, key, what: list, search or only, terms, output: for only, the file's SHA-256, error
post      client, feed, title, key, replaces, copies, number, error, charged: with a try that was killed. A repeat has the same title
follow    client, lane, feeds
stories   client, entries: feed, number, title, key, other_keys, edition, ready, forked, replaces and replaced_by, newest first. Noted when they change
open      like fetch, of a story that was listed as ready
offline   client, entries, sockets: what its home showed afterwards with --offline, and its count of connections
leave     client, left: its allowance, leaks: the files of its home that hold a text, name, key or address
fetch     client, lane, key, error, sha256: of the output, or null if there is none, is_tab: only in a browser
links     client, lane, links: bytes sent, bytes received and packets out of order on each connection, dials: other sockets' peers
changes   client, counts: how often it says that it has left a guard, for each reason
machine   name, idle: the share of its processors, late: the longest that a sleeper overslept, dropped: packets
fault     what, servers, stewards: they are at fault from `start`
mend      servers, stewards: they are sound from `end`
ended     servers, stewards: they were found not to be running, with no fault
ambush    name, key: a fault aimed at this file's holders is in force from `end`
aimed     key, taken: so many of this file's public holders were down meanwhile
chore     client: what was restored or added, error: of its status in the end
erased    disks: what servers held just before a wipe or a rollback
reading   round, disks: each server's mask of columns for each stripe
spares    round, disks, spares: the same masks of its spare copies
reads     what: open or fetch, key, count: the blocks that all couriers were asked for, then and just after
clean     client: the file's name, error, and before, after and copy: each with sha256, pixels and is_marked
tariff    monthly_bytes: from `end` every server has this plan, a fast port and no savings
bill      sent, received: each server's bytes since then, by the firewall's count
stripes   key, stripes
seizure   server, address, machine, files: their sizes, capacity, log, status: null if it is down, store: what a search found
steward   steward, log
site      log: what browsers asked its web server for
memory    servers: each one's process id and peak resident bytes
"""

from __future__ import annotations

import json
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# Starts every published file and its name, so that a search of a disk can know them.
MARKER = "history-canary"
# File bytes a second, as the README gives them.
LANE_RATES = {
    "pocket": 4 << 10,
    "reader": 32 << 10,
    "field": 320 << 10,
    "desk": 512 << 10,
    "newsroom": 8 << 20,
    "archive": 96 << 20,
}
# The seconds after a visit's mark at which each step ends, and its file bytes a second.
VISIT_STEPS = {
    "reader": [(140, 576 << 10), (590, 280 << 10), (600, 96 << 10), (610, 48 << 10)],
    "pocket": [(420, 15 << 10), (600, 6 << 10)],
}
# How long one feed's turn lasts, as docs/reference/feeds.md gives it.
TURN_SECONDS = {"pocket": 105, "reader": 15, "desk": 30, "newsroom": 30}
STRIPE_BYTES = 512 << 10
# The longest visit, and the time between the marks on which visits step down.
FAST_SECONDS, MARK_SECONDS = 600, 20
# A visit counts from the last mark that is at least so long before its start.
AGE_SECONDS_MIN = 10
# Holds begin on multiples of the first, and the shorter of them lasts the second.
HOLD_MARK_SECONDS, HOLD_SECONDS = 600, 3600
# A test network's default.
GRACE_SECONDS = 20


class Recorder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.lock = threading.Lock()

    def note(self, kind: str, start: float | None = None, **fields: Any) -> Event:
        end = time.time()
        event = {"kind": kind, "start": start or end, "end": end, **fields}
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self.lock, self.path.open("a") as file:
            file.write(line)
        return event


def read(paths: Iterable[Path]) -> list[Event]:
    """Leaves out a line that is still being written."""
    lines = (line for path in paths for line in path.read_text().split("\n")[:-1])
    return [json.loads(line) for line in lines]
