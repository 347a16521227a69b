#!/usr/bin/env python3
"""Measures publishing on real processes: room, crowds of reporters, reuse and memory.

Needs `cargo build --release --bins --example evidence`. Networks live under TMPDIR.
"""

from __future__ import annotations

import argparse
import math
import os
import random
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from history import evidence
from history.record import STRIPE_BYTES
from history.timeline import COLUMNS, COPIES, PUBLISH_FILL, SEED_STRIPES
from subcommands import Subcommands
from testnet import Client, CommandError, Document, Network, in_parallel, network, run

MB = 1_000_000
# A block with its proof, stamp and share of the table.
SLOT_BYTES = 36_872

T = TypeVar("T")
R = TypeVar("R")


@dataclass(frozen=True)
class Attempt:
    document: Document | None
    seconds: float


def at_once(job: Callable[[T], R], items: Iterable[T]) -> list[R]:
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(job, items))


def attempt(client: Client, size: int, has_rivals: bool = True) -> Attempt:
    start = time.monotonic()
    try:
        return Attempt(client.publish(size), time.monotonic() - start)
    except CommandError as error:
        is_taken = has_rivals and "it is nearly full" in str(error)
        if not is_taken and "the network is full" not in str(error):
            raise
        return Attempt(None, time.monotonic() - start)


def capacity_for(room_bytes: int, servers: int) -> str:
    """The size of each disk that leaves about this much room for files."""
    copies = (room_bytes / STRIPE_BYTES + SEED_STRIPES) * COLUMNS * COPIES
    return (
        f"{copies / PUBLISH_FILL / (servers * 2 / 3) * SLOT_BYTES / 1024 + 300:.0f}KiB"
    )


def free_bytes(net: Network) -> float:
    holders = net.metrics(it for it in net.running() if it % 3)
    slots = sum(
        math.floor(it["holder_slots"] * PUBLISH_FILL)
        - it["holder_blocks"]
        + it["holder_unsaved_blocks"]
        for it in holders
    )
    return slots / (COLUMNS * COPIES) * STRIPE_BYTES


def peak_mb(pid: int) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 / MB


def report(net: Network, room: float, attempts: list[Attempt]) -> None:
    saved = [it.document for it in attempts if it.document]
    refusals = [it.seconds for it in attempts if not it.document]
    fetched = net.client("newsroom").fetch_all(saved)
    share = sum(it.size for it in saved) / room
    print(
        f"  {len(saved)} of {len(attempts)} saved: {share:.0%} of {room / MB:.0f} MB;",
        f"slowest refusal {max(refusals, default=0):.1f} s; fetched {dict(fetched)}",
    )


def room(_: argparse.Namespace) -> None:
    """A file that cannot fit, twenty reporters at once, and a burst of small files."""
    with network(12, "--capacity", capacity_for(61 * MB, 12), "--grace", "5m") as net:
        client, free = net.client("newsroom"), free_bytes(net)
        before = net.totals()["holder_published_blocks"]
        first = attempt(client, 100 * MB, has_rivals=False)
        written = net.totals()["holder_published_blocks"] - before
        print(f"100 MB, which wrote {written:.0f} blocks, and then 10 KB")
        report(net, free, [first, attempt(client, 10_000)])
    with network(12, "--capacity", capacity_for(112 * MB, 12)) as net:
        clients, free = in_parallel(net.client, ["desk"] * 20), free_bytes(net)
        print("20 reporters with 6 MB each")
        report(net, free, at_once(lambda it: attempt(it, 6 * MB), clients))
    with network(30, "--capacity", capacity_for(100 * MB, 30), "--grace", "5m") as net:
        clients, free = in_parallel(net.client, ["newsroom"] * 4), free_bytes(net)

        def until_full(client: Client) -> list[Attempt]:
            attempts = [attempt(client, MB)]
            while attempts[-1].document:
                attempts.append(attempt(client, MB))
            return attempts

        print("1 MB after 1 MB, from 4 reporters")
        report(net, free, [it for run in at_once(until_full, clients) for it in run])


def crowd(args: argparse.Namespace) -> None:
    """Reporters publish 8 MB each at the same moment."""
    capacity = capacity_for(args.reporters * 10 * MB, 12)
    with network(12, "--capacity", capacity) as net:
        clients = in_parallel(net.client, [args.lane] * args.reporters)
        before, start = net.totals(), time.monotonic()
        documents = at_once(lambda it: it.publish(8 * MB), clients)
        seconds = time.monotonic() - start
        time.sleep(2)
        written = net.totals() - before
        blocks = len(documents) * math.ceil(8 * MB / STRIPE_BYTES) * COLUMNS
        writes = written["holder_published_blocks"] + written["holder_repaired_blocks"]
        pids = [int((net.server_dir(it) / "pid").read_text()) for it in net.running()]
        peaks = [max(map(peak_mb, pids[house::3])) for house in range(3)]
        print(
            f"{args.reporters} reporters: {len(documents) * 8 / seconds:.1f} MB/s;",
            f"{writes / blocks:.2f} writes a block;",
            "peak MB of guards, middles, couriers: "
            + ", ".join(f"{it:.0f}" for it in peaks),
            f"; fetched {dict(net.client('newsroom').fetch_all(documents[:8]))}",
        )


def throttled(args: argparse.Namespace) -> None:
    """Reporters publish at once through couriers that have a small bandwidth."""
    size, couriers = args.megabytes * MB, range(2, 12, 3)
    with network(12, "--capacity", capacity_for(2 * args.reporters * size, 12)) as net:
        net.fault("kill", couriers)
        for index in couriers:
            settings = net.server_dir(index) / "server.toml"
            limit = f'bandwidth = "{args.mbit} Mbit/s"\n'
            settings.write_text(limit + settings.read_text())
        net.fault("restart", couriers)
        clients = [net.client(args.lane) for _ in range(args.reporters)]

        def publish(client: Client) -> str:
            try:
                client.publish(size)
            except CommandError as error:
                return str(error)
            return "saved"

        before, start = net.totals(), time.monotonic()
        outcomes = Counter(at_once(publish, clients))
        seconds = time.monotonic() - start
        time.sleep(2)
        writes = (net.totals() - before)["holder_published_blocks"]
        blocks = args.reporters * math.ceil(size / STRIPE_BYTES) * COLUMNS
        print(f"{dict(outcomes)} in {seconds:.0f} s; {writes / blocks:.2f} copies")


def reuse(args: argparse.Namespace) -> None:
    """Steady publishing. Counts the files that use each stripe over ten minutes old."""
    stripes_max = args.minutes * 60 / args.every * 2
    capacity = capacity_for(round(stripes_max * STRIPE_BYTES), args.servers)
    with network(args.servers, "--capacity", capacity, "--grace", "5m") as net:
        clients = in_parallel(net.client, ["desk"] * 4)
        end = time.monotonic() + args.minutes * 60

        def publish(client: Client) -> list[tuple[float, Document]]:
            published = []
            while time.monotonic() < end:
                size = round(math.exp(random.uniform(math.log(1e3), math.log(1.2e6))))
                began = time.monotonic()
                document = client.publish(size)
                published.append((time.monotonic(), document))
                pause = random.uniform(0, 2 * args.every * len(clients))
                time.sleep(max(0, min(began + pause, end) - time.monotonic()))
            return published

        runs = at_once(publish, clients)
        files = sorted((it for run in runs for it in run), key=lambda it: it[0])
        names = evidence.stripes(net.dir, [document for _, document in files])
        uses = Counter(name for stripes in names for name in set(stripes or []))
        old = {
            name
            for (at, _), stripes in zip(files, names, strict=True)
            for name in stripes or []
            if at < end - 600
        }
        shared = sum(uses[it] >= 2 for it in old)
        print(
            f"{len(files)} files; {shared} of {len(old)} old stripes serve two or more"
        )


def zeros(args: argparse.Namespace) -> None:
    """The client's peak memory while it publishes a file of zeros."""
    with network(12, "--capacity", "291MiB") as net:
        client, path = net.client("newsroom"), net.folder / "zeros"
        path.touch()
        os.truncate(path, args.gigabytes * 1000 * MB)
        start = time.monotonic()
        run("publish", "--home", client.home, "--yes", path)
        seconds = time.monotonic() - start
        peak = max(
            peak_mb(int(it.parent.name))
            for it in Path("/proc").glob("[0-9]*/cmdline")
            if it.exists() and bytes(client.home) in it.read_bytes()
        )
        print(f"{args.gigabytes} GB of zeros: {seconds:.0f} s, peak {peak:.0f} MB")


def main() -> None:
    commands = Subcommands(__doc__)
    commands.add(room)
    it = commands.add(crowd)
    it.add_argument("--reporters", type=int, default=60)
    it.add_argument("--lane", default="newsroom")
    it = commands.add(throttled)
    it.add_argument("--reporters", type=int, default=16)
    it.add_argument("--lane", default="desk")
    it.add_argument("--megabytes", type=int, default=4)
    it.add_argument("--mbit", type=int, default=50, help="each courier's bandwidth")
    it = commands.add(reuse)
    it.add_argument("--servers", type=int, default=60)
    it.add_argument("--minutes", type=float, default=20)
    it.add_argument("--every", type=float, default=2, help="mean seconds between files")
    commands.add(zeros).add_argument("--gigabytes", type=int, default=4)
    commands.run()


if __name__ == "__main__":
    main()
