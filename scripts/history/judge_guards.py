"""Judges whom clients connect to, and at what rate."""

from __future__ import annotations

from collections import defaultdict
from itertools import pairwise
from statistics import median

from history.judge_fast import seconds_of
from history.record import Event
from history.timeline import GUARDS, Timeline, house_of
from history.verdict import Verdict

# No run revokes a guard, so a home's list never changes.
GUARDS_MAX = 8
# Each lane's tick and its batches up and down, as docs/reference/protocol.md gives them.
BEATS = {
    "pocket": (0.625, 321, 2713),
    "reader": (0.1, 321, 3445),
    "field": (0.05, 6783, 16827),
    "desk": (0.05, 26856, 26864),
    "newsroom": (0.04, 342681, 342689),
}
# For each record of up to 16 KiB, and for a new link.
TLS_BYTES, TLS_RECORD_BYTES, HANDSHAKE_BYTES = 22, 16384, 2000
# The most that an opening adds to a link each second.
OPENING_RATE = 13_300
# Rates are taken over this many looks, which hold a dozen of the slowest lane's batches.
RATE_LOOKS, RATE_TOLERANCE, RATES_MIN = 8, 0.1, 5


def guarded(run: Timeline) -> Verdict:
    """R8: a client connects only to its own few guards, and keeps to its lane."""
    verdict = Verdict()
    peers: dict[str, set[str]] = defaultdict(set)
    owners = {it["client"]: it["owner"] for it in run.events["join"] if not it["error"]}
    for client, looks in run.looks.items():
        for look in looks:
            linked = (link.split()[1] for link in look["links"])
            peers[owners.get(client, client)].update(linked, look["dials"])
        if looks and client not in run.fast:
            judge_lane(client, looks, verdict)
    for owner, addresses in peers.items():
        servers = {it: run.addresses.get(it) for it in addresses}
        others = [at for at, it in servers.items() if not it or house_of(it) != GUARDS]
        verdict.require(not others, f"{owner} connects to {others}")
        verdict.require(len(servers) <= GUARDS_MAX, f"{owner} has too many guards")
    most = max(map(len, peers.values()), default=0)
    verdict.figures.append(f"{len(peers)} homes reached at most {most} guards")
    return verdict


def judge_lane(client: str, looks: list[Event], verdict: Verdict) -> None:
    """Its usual rate is its lane's, and it never sends a missed batch later (R7)."""
    tick, *plain = BEATS[looks[0]["lane"]]
    batches = [it + TLS_BYTES * (it // TLS_RECORD_BYTES + 1) for it in plain]
    spans = seconds_of(looks[::RATE_LOOKS])
    for way, batch in enumerate(batches if len(spans) >= RATES_MIN else []):
        rate = median(it.largest[way] / (it.end - it.start) for it in spans)
        is_own = abs(rate * tick / batch - 1) <= RATE_TOLERANCE
        verdict.require(is_own, f"{client} is off its lane, at {rate:.0f} B/s")
    for old, new in pairwise(looks):
        # A look can fall just before one tick and just after another.
        seconds = new["end"] - old["start"] + 2 * tick
        most = seconds * (batches[0] / tick + OPENING_RATE) + HANDSHAKE_BYTES
        links = old["links"].keys() & new["links"].keys()
        sent = max(
            (new["links"][it][0] - old["links"][it][0] for it in links), default=0
        )
        verdict.require(sent <= most, f"{client} sent {sent} B at {old['start']:.1f}")
