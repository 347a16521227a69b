#!/usr/bin/env python3
"""Compares what servers with a monthly limit move, as the firewall counts it, with that limit.

Readers and a reporter ask for all they can get, and a middle and a courier are killed again and
again. It runs in a network namespace of its own, so it needs root, `ip` and `nft`. Exits with 1 if
a server passes its share of the month, or a file is wrong or lost.

With `--port` the servers save and burst, starting from nothing. With `--burst` they start with savings,
and another middle is lost for good. A server may then pass its share by what its file of savings has
gone down, and some server must.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import re
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from provider import Work, start
from testnet import Client, Network, network

SERVERS, RESTARTED = 12, [1, 2]
MONTH_SECONDS, ETHERNET_BYTES = 31 * 24 * 3600, 18
LOST = 4
# The file with 4 steps saved for repair and 3 for links, and the share of a plan that one step is.
SAVINGS, STEP_SHARE = bytes.fromhex("01020000000403b36ebd24b410852a"), 60 / 975 / 64


def limit(net: Network, monthly_bytes: int, port: bool, burst: bool) -> None:
    """Gives each server the limit, and counts the packets that it sends and receives."""
    rules = [
        "add table bill",
        "add chain bill seen { type filter hook input priority 0; }",
    ]
    for index in range(SERVERS):
        path = net.server_dir(index) / "server.toml"
        setting = f'bandwidth = "{monthly_bytes} B/month"'
        if port or burst:
            setting += '\nport_speed = "1 Gbit/s"'
        if burst:
            (net.server_dir(index) / "savings").write_bytes(SAVINGS)
        path.write_text(re.sub("(?m)^# bandwidth = .*", setting, path.read_text()))
        address = tomllib.loads(path.read_text())["listen"].partition(":")[0]
        rules += [f"add rule bill seen ip {it}addr {address} counter" for it in "sd"]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


def counted() -> list[int]:
    listed = json.loads(subprocess.check_output(["nft", "-j", "list table bill"]))
    rules = (it["rule"] for it in listed["nftables"] if "rule" in it)
    counters = (it["expr"][-1]["counter"] for it in rules)
    return [it["bytes"] + ETHERNET_BYTES * it["packets"] for it in counters]


def steps_spent(net: Network, index: int) -> int:
    now = (net.server_dir(index) / "savings").read_bytes()
    return sum(SAVINGS[5:7]) - sum(now[5:7])


def measure(
    net: Network,
    monthly_bytes: int,
    seconds: int,
    readers: int,
    port: bool,
    burst: bool,
) -> bool:
    if burst:
        net.fill([10_000_000] * 16)
        net.documents.clear()
    net.fill([400_000] * 8)
    net.fault("kill", range(SERVERS))
    limit(net, monthly_bytes, port, burst)
    began, work = time.monotonic(), Work()
    net.fault("restart", range(SERVERS))
    reporter = net.client("reader", "--steady")
    clients = [start(net, f"reader{it}") for it in range(readers)]

    def read(client: Client) -> str:
        return client.fetch(random.choice(net.documents))

    def publish() -> str:
        net.documents.append(reporter.publish(10_000))
        return "exact"

    with ThreadPoolExecutor(readers + 1) as pool:
        for client in clients:
            pool.submit(work.repeat, "fetch", partial(read, client), 0)
        pool.submit(work.repeat, "publish", publish, 0)
        try:
            if burst:
                net.fault("kill", [LOST])
            while time.monotonic() - began < seconds:
                time.sleep(15)
                net.fault("kill", RESTARTED)
                net.fault("restart", RESTARTED)
        finally:
            work.stop.set()
        own, wire = net.metrics(), counted()
        share = monthly_bytes / 2 * (time.monotonic() - began) / MONTH_SECONDS
        steps = [steps_spent(net, it) if burst else 0 for it in range(SERVERS)]
    for index, metrics in zip(net.running(), own, strict=True):
        figures = [
            f"{way} {moved / share:.0%} of its share"
            + f", and billed {metrics[f'billed_{way}_bytes'] / moved:.1%} of that"
            * (index not in RESTARTED)
            for way, moved in zip(["sent", "received"], wire[2 * index :], strict=False)
        ]
        print(f"server {index}: {'; '.join(figures)}; {steps[index]} steps spent")
    work.report()
    print(f"links ended by the limit: {net.totals()['billed_links_ended']}")
    outcomes = set(map(reporter.fetch, net.documents))
    print(f"all files, at the end: {outcomes}")
    step = monthly_bytes / 2 * STEP_SHARE
    is_within = all(it <= share + step * steps[at // 2] for at, it in enumerate(wire))
    if burst:
        print(f"one step is {step / share:.0%} of the share. {net.census()}")
    return is_within and (max(wire) > share) == burst and outcomes == {"exact"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--terabytes", type=float, default=4)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--readers", type=int, default=20)
    parser.add_argument("--port", action="store_true")
    parser.add_argument("--burst", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        os.execvp(
            "unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"]
        )
    ordinary_packets = ["mtu", "1500", "gso_max_segs", "1"]
    subprocess.run(["ip", "link", "set", "lo", "up", *ordinary_packets], check=True)
    monthly_bytes = round(args.terabytes * 1e12)
    options = ["--capacity", "384MiB"] if args.burst else []
    with network(SERVERS, *options) as net:
        passed = measure(
            net, monthly_bytes, args.seconds, args.readers, args.port, args.burst
        )
    sys.exit(not passed)


if __name__ == "__main__":
    main()
