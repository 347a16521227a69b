#!/usr/bin/env python3
"""Checks that demand does not change a fast link when processors run short (R7).

Near the limit for stepping down, luck makes any two clients differ. So it starts many
pairs of twins, one idle and one fetching, and asks whether they differ more one way.

guard    The guards are frozen so often that about half of the clients step down.
planted  The same, but a little more often for the busy twins. This must be caught.
client   Each pair shares one processor with busy loops.

Needs `cargo build --release`. Exits with 1 on a leak, or if a case shows too little.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from math import comb
from pathlib import Path
from statistics import median

from history.counters import sockets_of
from history.load import copy_home
from history.nodes import Nodes
from testnet import PROGRAM, Client, Network, network

SERVERS, PAIRS, WATCH_SECONDS = 18, 6, 12
# More than a fast start brings in that time.
FILE_BYTES = 20 << 20
# The highest tier brings more file bytes a second, and the next far fewer.
HIGH_RATE = 800_000
FROZEN_SECONDS = 0.06, 0.11
# Shares of the time for which the guards are frozen.
FIRST_SHARE, SHARE_STEP, PLANTED_SHARE = 0.4, 0.03, 0.05
BUSY_LOOPS = 3
CHANCE_MIN, DIFFERING_MIN, BYTES_TOLERANCE = 0.01, 8, 0.01


@dataclass(frozen=True)
class Outcome:
    stepped_down: bool
    bytes_per_second: float


# The idle twin's, and the busy one's.
Pair = tuple[Outcome, Outcome]


def chance(one_way: int, other_way: int) -> float:
    """How often a fair coin gives so uneven a split, either way."""
    count = one_way + other_way
    ways = sum(comb(count, it) for it in range(min(one_way, other_way) + 1))
    return min(1, 2 * ways / (1 << count))


class Stage:
    def __init__(self, net: Network) -> None:
        self.net = net
        net.fill([FILE_BYTES])
        self.model = net.client("reader", "--steady")
        self.model.run("client", "stop")
        nodes = Nodes(net.dir, SERVERS)
        self.guards = [nodes.pid("servers", it) for it in range(0, SERVERS, 3)]

    @contextmanager
    def guards_frozen(self, share: float) -> Iterator[None]:
        stop = threading.Event()

        def stutter() -> None:
            while not stop.is_set():
                frozen = random.uniform(*FROZEN_SECONDS)
                running = frozen * (1 / share - 1) * random.uniform(0.5, 1.5)
                for sign, wait in [(signal.SIGSTOP, frozen), (signal.SIGCONT, running)]:
                    for pid in self.guards:
                        os.kill(pid, sign)
                    time.sleep(wait)

        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(stutter)
            try:
                yield
            finally:
                stop.set()
            job.result()

    def twin(self, number: int, is_busy: bool, processor: int | None) -> Outcome:
        """All twins have one secret, and so the same guards and paths."""
        client = Client(self.net.folder / f"twin-{number}-{is_busy}")
        with ExitStack() as cleanup:
            cleanup.callback(shutil.rmtree, folder := client.home.with_suffix(".out"))
            cleanup.callback(shutil.rmtree, client.home)
            folder.mkdir()
            copy_home(self.model.home, client.home)
            cleanup.callback(client.run, "client", "stop")
            client.run("client", "start", "--no-steady")
            if processor is not None:
                pin(int((client.home / "pid").read_text()), processor)
            if is_busy:
                words = ["fetch", "--home", client.home, "--output", folder / "file"]
                fetch = cleanup.enter_context(background(PROGRAM, *words))
                assert fetch.stdin
                fetch.stdin.write(self.net.documents[0].key.encode())
                fetch.stdin.close()
            # The links' openings end first.
            time.sleep(3)
            began, before = time.monotonic(), sockets_of(client.home).links
            time.sleep(WATCH_SECONDS)
            after, seconds = sockets_of(client.home).links, time.monotonic() - began
            if is_busy and fetch.poll() is not None:
                raise RuntimeError("a busy twin's fetch ended early")
            sent = sum(it[0] - before.get(name, [0])[0] for name, it in after.items())
            status = json.loads(client.run("client", "status", "--json"))
            return Outcome(status["down_bytes_per_second"] < HIGH_RATE, sent / seconds)

    def start_together(
        self, kinds: list[bool], processors: list[int] | None = None
    ) -> list[list[Outcome]]:
        """For each kind, the outcomes of as many twins as there are pairs."""
        count = len(processors) if processors else PAIRS
        twins = [(number, is_busy) for number in range(count) for is_busy in kinds]
        random.shuffle(twins)
        with ThreadPoolExecutor(len(twins)) as pool:
            jobs = {
                it: pool.submit(
                    self.twin, *it, processors[it[0]] if processors else None
                )
                for it in twins
            }
        return [[jobs[it, kind].result() for it in range(count)] for kind in kinds]

    def starved_guards(self, rounds: int, leak: float) -> list[Pair]:
        pairs: list[Pair] = []
        share = FIRST_SHARE
        for _ in range(rounds):
            with self.guards_frozen(share):
                idle, *rest = self.start_together([False] if leak else [False, True])
            if leak:
                with self.guards_frozen(share + leak):
                    rest = self.start_together([True])
            pairs += zip(idle, rest[0], strict=True)
            down = sum(it.stepped_down for it in idle + rest[0]) / (2 * PAIRS)
            print(f"    frozen {share:.0%} of the time: {down:.0%} stepped down")
            share = min(max(share + SHARE_STEP * (1 - 2 * down), 0.05), 0.8)
        return pairs

    def starved_clients(self, rounds: int) -> list[Pair]:
        pairs: list[Pair] = []
        processors = sorted(os.sched_getaffinity(0))[-2:]
        with ExitStack() as cleanup:
            for processor in processors * BUSY_LOOPS:
                loop = background(sys.executable, "-c", "while True: pass")
                pin(cleanup.enter_context(loop).pid, processor)
            for _ in range(rounds):
                idle, busy = self.start_together([False, True], processors)
                pairs += zip(idle, busy, strict=True)
        return pairs


@contextmanager
def background(*words: object) -> Iterator[subprocess.Popen[bytes]]:
    """In a session of its own, as a client is, since Linux shares processors between those."""
    with subprocess.Popen(
        list(map(str, words)),
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def pin(pid: int, processor: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), {processor})


def judge(case: str, pairs: list[Pair]) -> bool:
    """Whether the case came out as it should."""
    only_idle = sum(idle.stepped_down > busy.stepped_down for idle, busy in pairs)
    only_busy = sum(idle.stepped_down < busy.stepped_down for idle, busy in pairs)
    luck = chance(only_idle, only_busy)
    print(
        f"{case}: of {len(pairs)} pairs, only the idle twin stepped down in {only_idle},"
        f" and only the busy one in {only_busy} (p = {luck:.3f})"
    )
    if case == "planted":
        return luck < CHANCE_MIN and only_busy > only_idle
    if case == "guard":
        return luck >= CHANCE_MIN and only_idle + only_busy >= DIFFERING_MIN
    ratio = median(
        busy.bytes_per_second / idle.bytes_per_second for idle, busy in pairs
    )
    print(f"{case}: the busy twin sent {ratio:.2%} of what the idle one did")
    return luck >= CHANCE_MIN and abs(ratio - 1) <= BYTES_TOLERANCE


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["guard", "planted", "client"])
    parser.add_argument("--rounds", type=int, default=16)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with network(SERVERS, "--capacity", "32MiB") as net:
        stage = Stage(net)
        if args.case == "client":
            pairs = stage.starved_clients(args.rounds)
        else:
            leak = PLANTED_SHARE * (args.case == "planted")
            pairs = stage.starved_guards(args.rounds, leak)
    sys.exit(not judge(args.case, pairs))


if __name__ == "__main__":
    main()
