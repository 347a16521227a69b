#!/usr/bin/env python3
"""Fills a fleet with readers, while visitors come and reporters publish. Every byte is checked.

Compare `--spread 20`, where ports and disks differ twentyfold, with `--spread 1`. Exits with 1 if
anything fails, or a reader is refused, before 80% of the usable bandwidth is taken. The network
lives under TMPDIR. Needs `cargo build --release`. LANTERNSHELF names another build.
"""

from __future__ import annotations

import argparse
import json
import math
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from testnet import PROGRAM, Client, CommandError, Network, network, run

Event = dict[str, Any]

# The share of a middle's or courier's bandwidth that lanes may use. Guards have more.
LANE_SHARE = 0.7
# In bytes a second: what a middle sends for one client, and what a reader receives.
READER_RATE, DESK_RATE, READER_GOODPUT = 39_800, 1_138_600, 32_768
# How full the fleet is in each phase. The last only looks for the first refusal.
LOADS = (0.5, 0.8, 1.0)
JOIN_SECONDS = 15
# The longest ordinary fetch, and the margin that `bench readers` leaves after it.
TAIL_SECONDS = 35
VISIT_SECONDS = 20
READERS_PER_PROCESS = 200
REPORTERS, PUBLISHERS = 2, 2
PUBLISH_BYTES = 2_000_000


def keep_publishing(net: Network, client: Client, until: float) -> list[Event]:
    events = []
    while (start := time.time()) < until:
        failure = None
        try:
            net.documents.append(client.publish(PUBLISH_BYTES))
        except CommandError as error:
            failure = str(error)
        times = {"start": start, "end": time.time()}
        events.append({"activity": "publish 2 MB", "failure": failure, **times})
        time.sleep(5)
    return events


def wait_of(event: Event) -> float:
    """The added wait for a steady reader's fetch, and otherwise the plain one."""
    if event["failure"]:
        return math.inf
    is_steady = event["activity"] == "fetch"
    return float(
        event["end"]
        - event["start"]
        - is_steady * event.get("size", 0) / READER_GOODPUT
    )


def report(events: list[Event], since: float, until: float) -> bool:
    """Prints the waits of what began in that time. Says whether all of it succeeded."""
    begun = [it for it in events if since <= it.get("start", 0) < until]
    waits = defaultdict(list)
    for event in begun:
        waits[event["activity"]].append(wait_of(event))
    for activity, each in sorted(waits.items()):
        each.sort()
        ranks = (each[math.ceil(len(each) * it) - 1] for it in (0.5, 0.9, 0.99, 1))
        figures = " / ".join(f"{it:.2f}" for it in ranks)
        print(f"  {activity:12} {len(each):5}  p50 / p90 / p99 / worst {figures} s")
    failures = Counter((it["activity"], it["failure"]) for it in begun if it["failure"])
    censuses = [it for it in events if since <= it.get("time", 0) < until]
    refused = max(it["refused"] for it in censuses)
    lag = max(max(it["lag"]) for it in censuses)
    print(f"  refused {refused}, failed {dict(failures)}, clients' own lag {lag} s")
    return not failures and refused == 0


def start_part(
    net: Network, *arguments: object
) -> tuple[subprocess.Popen[bytes], Path]:
    """Starts one process of `bench`, and names the file of its events."""
    output = net.folder / f"events-{time.monotonic_ns()}"
    files = ["--network", net.dir / "network.toml", "--catalog", net.folder / "catalog"]
    with output.open("wb") as file:
        command = [PROGRAM, "bench", *map(str, [*arguments, *files])]
        process = subprocess.Popen(command, stdout=file)
    net.cleanup.callback(process.kill)
    return process, output


def publish_catalog(net: Network, files: int) -> None:
    """Lifts the limits meanwhile, since no small server has room for the catalog's fast lane."""
    paths = [net.server_dir(index) / "server.toml" for index in range(net.size)]
    settings = {path: path.read_text() for path in paths}
    for path, text in settings.items():
        path.write_text(text.replace("\nbandwidth =", "\n# bandwidth ="))
    net.restart_all()
    access = ["--network", net.dir / "network.toml", "--pass", net.dir / "publish.pass"]
    sizes = ["--files", files, "--feeds", 20]
    run("bench", "catalog", *access, *sizes, "--output", net.folder / "catalog")
    for path, text in settings.items():
        # The cache of a real volunteer, whose disk is far larger.
        path.write_text(re.sub(r"(?m)^cache = .*", 'cache = "256 MiB"', text))
    net.restart_all()


def measure(net: Network, args: argparse.Namespace) -> bool:
    publish_pass = ["--pass", net.dir / "publish.pass"]
    publishers = [net.client("desk", "--steady") for _ in range(PUBLISHERS)]
    usable = net.size // 3 * args.mbit * 125_000 * LANE_SHARE
    phase, first = JOIN_SECONDS + args.seconds, time.time() + 2
    starts = [first + index * phase for index in range(len(LOADS))]
    last, end = starts[-1], starts[-1] + TAIL_SECONDS

    # The second half of the catalog's megabytes are for rushes: one for each phase.
    waves = [
        f"--wave={it + JOIN_SECONDS},{it + phase},{args.visits},{VISIT_SECONDS},{index}"
        for index, it in enumerate(starts[:-1])
    ]
    posting = [
        "--count",
        REPORTERS,
        "--rest",
        10,
        "--from",
        first,
        "--until",
        last - 15,
    ]
    parts = [
        start_part(net, "visitors", *waves, "--end", last),
        start_part(net, "reporters", *publish_pass, *posting),
    ]
    visitors = args.visits * VISIT_SECONDS * READER_RATE
    readers, desks = 0, (REPORTERS + PUBLISHERS) * DESK_RATE
    for load, start in zip(LOADS, starts, strict=True):
        wanted = math.ceil((load * usable - desks - visitors) / READER_RATE)
        while count := min(wanted - readers, READERS_PER_PROCESS):
            readers += count
            times = ["--join", start, start + JOIN_SECONDS - 5, "--end", end]
            fetches = ["--fetch", start + JOIN_SECONDS, last, "--rest", args.rest]
            lane = [f"--clients=reader={count}", "--follows=2"]
            parts.append(start_part(net, "readers", *lane, *times, *fetches))
        print(f"{load:.0%} is {readers} readers", flush=True)

    with ThreadPoolExecutor(PUBLISHERS) as pool:
        each = pool.map(lambda it: keep_publishing(net, it, last - 10), publishers)
        events = [event for some in each for event in some]
    for process, output in parts:
        if process.wait() != 0:
            raise CommandError("a client saw a wrong byte, or could not start")
        events += map(json.loads, output.read_text().splitlines())

    is_ok = True
    for load, start in zip(LOADS[:-1], starts, strict=False):
        print(f"{load:.0%} full:")
        is_ok &= report(events, start, start + phase)
    joins = [
        it for it in events if it.get("activity") == "join" and it["start"] >= last
    ]
    joins.sort(key=lambda it: float(it["start"]))
    admitted = next((n for n, it in enumerate(joins) if it["failure"]), len(joins))
    # The reporters and visitors have left by then.
    readers += admitted - len(joins)
    taken = (readers * READER_RATE + PUBLISHERS * DESK_RATE) / usable
    print(f"the first reader who was never admitted came at {taken:.1%}")
    outcomes = publishers[0].fetch_all(net.documents)
    print(f"the 2 MB files afterwards: {dict(outcomes)}")
    if args.output:
        args.output.write_text(json.dumps({"events": events, "servers": net.metrics()}))
    return is_ok and set(outcomes) == {"exact"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--spread", type=int, default=20, help="largest port or disk over smallest")
    add("--servers", type=int, default=30)
    add("--mbit", type=int, default=30, help="the mean port")
    add("--capacity", default="128MiB", help="the mean disk")
    add("--files", type=int, default=50)
    add("--seconds", type=int, default=45, help="of each phase")
    add("--rest", type=float, default=30, help="a reader's mean rest, in seconds")
    add("--visits", type=float, default=0.5, help="visitors a second")
    add("--output", type=Path, help="write every event and each server's metrics here")
    args = parser.parse_args()
    # Leaving by an exception takes the network down.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sizes = ["--bandwidth", args.mbit * 125_000, "--capacity", args.capacity]
    with network(args.servers, *sizes, "--spread", args.spread) as net:
        publish_catalog(net, args.files)
        return 0 if measure(net, args) else 1


if __name__ == "__main__":
    sys.exit(main())
