#!/usr/bin/env python3
"""Takes a third of a network of real processes and one steward away for good, under load.

Half are killed and half frozen. Readers and newcomers fetch, and a reporter publishes with tokens
and posts. Prints what happened, and exits with 1 if any of that failed, a fetch took over a minute,
or repair was late. It takes about 20 minutes and two grace periods, and 5 GB in TMPDIR.
"""

from __future__ import annotations

import argparse
import json
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from testnet import Client, CommandError, Network, network, run

PUBLISHES = 8


class Work:
    """Repeats jobs until it is stopped, and records how each run ended."""

    def __init__(self) -> None:
        self.stop = threading.Event()
        self.runs: dict[str, list[tuple[str, float]]] = defaultdict(list)

    def repeat(
        self, kind: str, job: Callable[[], str], pause: float, most: int = sys.maxsize
    ) -> None:
        for _ in range(most):
            start = time.monotonic()
            try:
                outcome = job()
            except CommandError as error:
                outcome = str(error)
            self.runs[kind].append((outcome, time.monotonic() - start))
            if outcome != "exact":
                print(f"{time.strftime('%X')} {kind}: {outcome}", flush=True)
            if self.stop.wait(pause):
                return

    def report(self) -> bool:
        is_good = True
        for kind, runs in self.runs.items():
            outcomes, waits = (
                Counter(it[0] for it in runs),
                sorted(it[1] for it in runs),
            )
            middle, longest = waits[len(waits) // 2], waits[-1]
            print(
                f"{kind}: {dict(outcomes)}, median {middle:.1f} s, longest {longest:.1f} s"
            )
            is_good &= set(outcomes) == {"exact"}
            is_good &= longest < 60 or kind in ("publish", "post")
        return is_good


def start(net: Network, name: str, *flags: object) -> Client:
    client = Client(net.folder / name)
    net.cleanup.callback(client.run, "client", "stop")
    client.run("client", "start", "--network", net.dir / "network.toml", *flags)
    return client


def strike(net: Network, is_random: bool) -> None:
    lost = [it for it in range(net.size) if it // 3 % 3 == 0]
    lost = random.sample(range(net.size) if is_random else lost, len(lost))
    run("testnet", "fault", "--dir", net.dir, "pause", "--stewards", 0)
    net.fault("pause", lost[::2])
    net.fault("kill", lost[1::2])
    print(
        f"{time.strftime('%X')} {len(lost)} servers are gone",
        flush=True,
    )


def watch_repair(net: Network, since: float, grace: int) -> bool:
    while net.totals()["repair_blocks_received"] == 0:
        if time.monotonic() - since > grace + 120:
            print("repair has not begun")
            return False
        time.sleep(5)
    print(f"repair began after {time.monotonic() - since:.0f} s", flush=True)
    # A census would count the disks of frozen servers, so they are killed once they are dropped.
    status = ["server", "status", "--dir", net.server_dir(net.running()[0]), "--json"]
    while json.loads(run(*status))["roster_servers"] > len(net.running()):
        if time.monotonic() - since > 1800:
            print("the stewards have not dropped the servers")
            return False
        time.sleep(5)
    net.fault("kill", list(net.down))
    print(f"dropped after {time.monotonic() - since:.0f} s: {net.census()}", flush=True)
    seconds = net.seconds_to_heal(since, limit=1800, poll=30)
    print(f"every block had three copies after {seconds} s", flush=True)
    return seconds < 1800


def measure(net: Network, grace: int, is_random: bool) -> bool:
    net.fill(int(10_000 * 100 ** random.random()) for _ in range(40))
    small, work, pass_file = list(net.documents), Work(), net.folder / "pass"
    run(
        "testnet",
        "pass",
        "--dir",
        net.dir,
        "--allowance",
        "400MB",
        "--output",
        pass_file,
    )
    reporter = start(net, "reporter", "--lane", "desk", "--pass", pass_file)
    readers = [start(net, f"reader{it}", "--steady") for it in range(24)]

    def read(client: Client) -> str:
        return client.fetch(random.choice(small))

    def visit() -> str:
        client = start(net, f"newcomer{time.monotonic_ns()}")
        outcome = read(client)
        client.run("client", "stop")
        return outcome

    def publish() -> str:
        with net.publishing:
            net.documents.append(reporter.publish(20_000_000))
        return reporter.fetch(net.documents[-1])

    def post() -> str:
        secret = net.folder / f"feed{time.monotonic_ns()}"
        run("feed", "create", "--name", "Lantern", "--output", secret)
        reporter.run(
            "feed", "post", "--feed", secret, "--title", "Raid", stdin=small[0].key
        )
        return "exact"

    with ThreadPoolExecutor(len(readers) + 8) as pool:
        jobs = [
            pool.submit(work.repeat, "fetch", partial(read, it), 1) for it in readers
        ]
        jobs += [pool.submit(work.repeat, "newcomer", visit, 5) for _ in range(2)]
        try:
            time.sleep(15)
            jobs += [pool.submit(work.repeat, "post", post, 60) for _ in range(4)]
            jobs.append(pool.submit(work.repeat, "publish", publish, 30, PUBLISHES))
            time.sleep(5)
            since = time.monotonic()
            strike(net, is_random)
            is_repaired = watch_repair(net, since, grace)
        finally:
            work.stop.set()
        for job in jobs:
            job.result()
    outcomes = reporter.fetch_all(net.documents)
    print(f"all files, at the end: {dict(outcomes)}")
    return work.report() and is_repaired and set(outcomes) == {"exact"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grace", type=int, default=300, help="in seconds")
    parser.add_argument("--random", action="store_true", help="have no zones")
    args = parser.parse_args()
    options = ["--grace", f"{args.grace}s", "--capacity", "59MiB"]
    with network(150, *options, *([] if args.random else ["--zones", "3"])) as net:
        sys.exit(0 if measure(net, args.grace, args.random) else 1)


if __name__ == "__main__":
    main()
