"""Turns a capture into what an observer of one link could compute for each window."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

# Ethernet, IPv4 and TCP headers. No packet is shorter, so every record has one size.
SNAP_BYTES = 54
RECORD = np.dtype(
    {
        "names": [
            "s",
            "ns",
            "length",
            "src",
            "dst",
            "sport",
            "dport",
            "offset",
            "flags",
            "window",
        ],
        "formats": ["<u4", "<u4", ">u2", ">u4", ">u4", ">u2", ">u2", "u1", "u1", ">u2"],
        "offsets": [0, 4, 32, 42, 46, 50, 52, 62, 63, 64],
        "itemsize": 16 + SNAP_BYTES,
    }
)
TICK_NS = {
    "pocket": 625_000_000,
    "reader": 100_000_000,
    "desk": 50_000_000,
    "newsroom": 40_000_000,
    "sprint": 50_000_000,
    "jog": 50_000_000,
}
# Between relays, `pocket` has room and beats for six more circuits than it runs.
RELAY_TICK_NS = TICK_NS | {"pocket": TICK_NS["pocket"] // 7}
# Bytes a second that one circuit brings down, which tells the lanes' relay links apart.
CIRCUIT_RATE = {
    "pocket": 16_000,
    "reader": 17_000,
    "desk": 270_000,
    "newsroom": 4_300_000,
    "sprint": 300_000,
    "jog": 146_000,
}
BLUR_NS = 20_000
# Packets that are closer than this came from one write.
PIECE_GAP_NS = 200_000
QUANTILES = [0, 10, 25, 50, 75, 90, 100]
# One byte in a TLS record: the lane, or an idle link's beat. Calls are never this short.
ONE_BYTE_RECORD = 23


@dataclass
class Link:
    """One TCP connection. Up is away from the side that dialled."""

    dialler: int
    dialler_port: int
    listener: int
    at: Array
    up: Array
    size: Array
    window: Array

    def down_bytes(self) -> int:
        return int(self.size[~self.up].sum())

    def blurred(self) -> "Link":
        """As seen through a switch or two, which keep packets in order."""
        noise = (
            np.random.default_rng(0).normal(0, BLUR_NS, len(self.at)).astype(np.int64)
        )
        return replace(self, at=np.maximum.accumulate(self.at + noise))

    def is_paced(self) -> bool:
        return bool((self.size[self.up][:20] == ONE_BYTE_RECORD).any())


def read_links(path: Path, server_ports: range) -> list[Link]:
    count = (path.stat().st_size - 24) // RECORD.itemsize
    raw = np.fromfile(path, RECORD, count=count, offset=24)
    raw = raw[np.isin(raw["dport"], server_ports) | np.isin(raw["sport"], server_ports)]
    up = np.isin(raw["dport"], server_ports)
    at = raw["s"].astype(np.int64) * 10**9 + raw["ns"]
    size = raw["length"].astype(np.int64) - 20 - (raw["offset"] >> 4) * 4
    address, port, server = (
        np.where(up, raw[one], raw[other]).astype(np.int64)
        for one, other in [("src", "dst"), ("sport", "dport"), ("dport", "sport")]
    )
    connection = address << 32 | port << 16 | server
    order = np.lexsort((at, connection))
    return [
        Link(
            int(address[rows[0]]),
            int(port[rows[0]]),
            int(server[rows[0]]) - server_ports.start,
            at[rows],
            up[rows],
            size[rows],
            raw["window"][rows].astype(np.int64),
        )
        for rows in np.split(order, np.flatnonzero(np.diff(connection[order])) + 1)
    ]


def summary(name: str, values: Array) -> dict[str, float]:
    values = values if len(values) else np.zeros(1)
    quantiles = np.percentile(values, QUANTILES)
    features = {f"{name} p{q}": float(value) for q, value in zip(QUANTILES, quantiles)}
    return features | {
        f"{name} mean": float(values.mean()),
        f"{name} sd": float(values.std()),
    }


def phase(at: Array, period: int) -> Array:
    """Each time's distance from the link's own grid, which the observer fits to the whole run."""
    angle = (
        np.angle(np.exp(2j * np.pi * (at % period) / period).mean()) if len(at) else 0.0
    )
    centre = int(angle / (2 * np.pi) * period)
    return np.asarray((at - centre + period // 2) % period - period // 2)


def lateness(at: Array, size: Array, tick: int) -> Array:
    """How much later each packet is than the one that carried the same byte of the last batch.
    Counting bytes finds that one however batches are cut up and spread."""
    sent = np.cumsum(size)
    if len(at) < 2:
        return np.zeros(len(at))
    in_a_tick = np.median(sent - np.interp(at - tick, at, sent, left=0))
    before = np.searchsorted(sent, sent - size / 2 - in_a_tick)
    return np.asarray(at - at[before] - tick)


def bursts(at: Array, gap: int) -> tuple[Array, Array]:
    """The first and the last packet of each run that has no pause longer than `gap`."""
    return (
        np.flatnonzero(np.diff(at, prepend=0) > gap),
        np.flatnonzero(np.diff(at, append=2**62) > gap),
    )


def delay_after(at: Array, causes: Array) -> tuple[Array, Array]:
    """The times that follow one of `causes`, and how long after the latest each comes."""
    cause = np.searchsorted(causes, at) - 1
    return at[cause >= 0], at[cause >= 0] - causes[cause[cause >= 0]]


def series(link: Link, up: bool, tick: int) -> dict[str, tuple[Array, Array]]:
    """What one end sends, as named (times, values). Relay links may beat twice in a tick."""
    mine = link.up == up
    data, acks = mine & (link.size > 0), mine & (link.size == 0)
    at, theirs = link.at[data], link.at[~mine & (link.size > 0)]
    first, last = bursts(at, tick // 5)
    head, tail = bursts(at, PIECE_GAP_NS)
    starts, pieces, ack_at = at[first], at[head], link.at[acks]
    pauses = pieces[1:] - at[tail[:-1]]
    within = pauses <= tick // 5
    gaps = np.diff(starts, prepend=starts[:1])
    return {
        "size": (at, link.size[data]),
        "packet gap": (at[1:], np.diff(at)),
        "batch gap": (starts, gaps),
        "jitter": (starts, np.abs((gaps + tick // 4) % (tick // 2) - tick // 4)),
        "phase": (starts, phase(starts, tick // 2)),
        "phase in 1 ms": (starts, phase(starts, 1_000_000)),
        "packet phase": (at, phase(at, tick // 2)),
        "packet phase in 1 ms": (at, phase(at, 1_000_000)),
        "lateness": (at, lateness(at, link.size[data], tick)),
        "batch span": (starts, at[last] - starts),
        "piece size": (pieces, np.diff(np.cumsum(link.size[data])[tail], prepend=0)),
        "piece span": (pieces, at[tail] - pieces),
        "piece gap": (pieces[1:][within], pauses[within]),
        "piece delay": delay_after(pieces, link.at[~mine]),
        "ack delay": delay_after(ack_at, theirs),
        "ack gap": (ack_at[1:], np.diff(ack_at)),
        "ack after own data": delay_after(ack_at, at),
        "window": (link.at[mine], link.window[mine]),
        "window step": (link.at[mine][1:], np.abs(np.diff(link.window[mine]))),
    }


def link_features(
    links: list[Link], tick: int, windows: list[tuple[int, int]]
) -> list[Any]:
    """For each window: totals over `links`, and the detail of the one that then carries most."""
    links = sorted(links, key=Link.down_bytes, reverse=True)
    detail: dict[int, Any] = {}
    rows = []
    for bounds in windows:
        sizes = [link.size[slice(*np.searchsorted(link.at, bounds))] for link in links]
        totals = np.array([size.sum() for size in sizes])
        # Equal links take no turns, or the choice itself would be noise.
        busiest = int(np.argmax(totals >= 0.8 * totals.max()))
        if busiest not in detail:
            detail[busiest] = {
                up: series(links[busiest], up, tick) for up in (True, False)
            }
        row = {
            "links": float((totals > 0).sum()),
            "bytes": float(totals.sum()),
            "packets": float(sum(map(len, sizes))),
        }
        for up, named in detail[busiest].items():
            for name, (at, values) in named.items():
                name = f"{'up' if up else 'down'} {name}"
                values = values[slice(*np.searchsorted(at, bounds))]
                row |= summary(name, values) | {f"{name} count": float(len(values))}
        rows.append(row)
    return rows


def relay_links(
    links: list[Link], first_address: int, houses: tuple[int, int], lane: str
) -> list[Link]:
    """The links that carry `lane` from a server of one house to a server of the other."""
    # Handshakes are larger than a reader's cells, but do not last. Nor do a visit's tails.
    least = 3 if lane in ("sprint", "jog") else 10

    def carries(link: Link) -> bool:
        down = ~link.up & (link.size > 0)
        seconds = np.bincount((link.at[down] - link.at[0]) // 10**9, link.size[down])
        return bool(
            len(seconds) > least
            and 0.7 < np.sort(seconds)[-least] / CIRCUIT_RATE[lane] < 5
        )

    return [
        link
        for link in links
        if 0 <= link.dialler - first_address < 256
        and ((link.dialler - first_address) % 3, link.listener % 3) == houses
        and link.is_paced()
        and carries(link)
    ]
