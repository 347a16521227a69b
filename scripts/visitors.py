#!/usr/bin/env python3
"""Times whole visits by the command line, with 80 ms round trips and raids. It needs root.

Needs `cargo build --release --bins --example wide_area`. LANTERNSHELF can name 0.5 too.
Each line of the result has a count, and the median, p99 and worst wait. A failure waits for ever.
"""

from __future__ import annotations

import argparse
import json
import math
import random
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import astuple, dataclass, field
from functools import partial
from pathlib import Path

from publishing import at_once
from testnet import (
    Client,
    CommandError,
    Document,
    Network,
    continued,
    in_parallel,
    network,
)

SERVERS, FEEDS = 60, 10
MIB, ARTICLE = 1 << 20, 50_000
LADDER = [first * 10**power for power in range(4, 8) for first in (1, 3)]
STAYERS, LAUNCHERS, CLIMBERS = 10, 2, 2
ARRIVALS_S, REST_S, SETTLE_S, EARLY_S = 20, 20, 6, 120
CALM_S, RAID_S = 5, 10
# A steady lane gets only the rungs that it can carry in the time that is left.
STEADY_RATE = 30_000


@dataclass
class Crowd:
    """Visitors who all start with the same flags."""

    net: Network
    flags: list[str]
    documents: list[Document]
    feeds: list[str]
    stay_s: float
    began: float = field(default_factory=time.monotonic)
    waits: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))

    def left_s(self) -> float:
        return self.began + self.stay_s - time.monotonic()

    @contextmanager
    def timing(self, *names: str) -> Iterator[Callable[[], None]]:
        """Gives a way to stop the clock."""
        start, ends = time.monotonic(), [math.inf]
        try:
            yield lambda: ends.append(time.monotonic())
        except CommandError as error:
            print(f"{names[0]}: {error}", file=sys.stderr)
        for name in names:
            self.waits[name].append(ends[-1] - start)

    def fetch(self, client: Client, size: int) -> None:
        document = random.choice([it for it in self.documents if it.size == size])
        outcome = client.fetch(document)
        assert outcome != "wrong", "a fetch returned wrong bytes"
        if outcome == "failed":
            raise CommandError("a fetch failed")

    def stay(self, lane: str, size: int) -> None:
        """Asks at an even pace, or a visit's slow minutes would have fewer samples."""
        time.sleep(random.uniform(0, ARRIVALS_S))
        start, due = time.monotonic(), SETTLE_S + random.uniform(0, REST_S)
        with self.net.reader("--lane", lane, *self.flags) as client:
            while (due := max(due, time.monotonic() - start)) < self.stay_s:
                time.sleep(max(start + due - time.monotonic(), 0))
                names = [f"{lane}_any_time", *[f"{lane}_early"] * (due < EARLY_S)]
                with self.timing(*names) as stop:
                    self.fetch(client, size)
                    stop()
                due += REST_S

    def launch(self, name: str, job: Callable[[Client], None]) -> None:
        while self.left_s() > statistics.median(self.waits[name] or [0]):
            time.sleep(random.uniform(0, SETTLE_S))
            with self.timing(name) as stop, self.net.reader(*self.flags) as client:
                job(client)
                stop()

    def climb(self) -> None:
        """Each visit fetches every size once, in a random order."""
        while self.left_s() > EARLY_S / 2:
            with self.net.reader(*self.flags) as client:
                time.sleep(SETTLE_S)
                status = json.loads(client.run("client", "status", "--json"))
                for size in random.sample(LADDER, len(LADDER)):
                    if (
                        status["fast_seconds_left"]
                        or size < self.left_s() * STEADY_RATE
                    ):
                        time.sleep(random.random())
                        with self.timing(f"bytes_{size:08}") as stop:
                            self.fetch(client, size)
                            stop()

    def jobs(self) -> list[Callable[[], None]]:
        return [
            *[partial(self.stay, "reader", MIB)] * STAYERS,
            *[partial(self.stay, "pocket", ARTICLE)] * STAYERS,
            *[partial(self.launch, "launch", partial(self.fetch, size=MIB))]
            * LAUNCHERS,
            partial(self.launch, "titles", lambda it: it.await_stories(self.feeds)),
            *[self.climb] * CLIMBERS,
        ]

    def report(self) -> None:
        for name, waits in sorted(self.waits.items()):
            p99 = sorted(waits)[math.ceil(len(waits) * 0.99) - 1]
            figures = (
                f"{it:.3g}" for it in (statistics.median(waits), p99, max(waits))
            )
            print(*self.flags or ["default"], name, len(waits), *figures, flush=True)


def raid(net: Network, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(CALM_S)
        victims = random.sample(range(net.size), net.size // 10)
        net.fault("pause", victims[::2])
        net.fault("kill", victims[1::2])
        time.sleep(RAID_S)
        net.fault("resume", victims[::2])
        net.fault("restart", victims[1::2])


def prepare(args: argparse.Namespace) -> None:
    with network(SERVERS, "--capacity", "32MiB", "--grace", "30s") as net:
        publisher = net.client("newsroom")
        feeds = in_parallel(publisher.post_to_new_feed, [ARTICLE] * FEEDS)
        documents = in_parallel(publisher.publish, [*LADDER, *[MIB, ARTICLE] * 7])
        publisher.run("client", "stop")
        with net.reader("--no-steady") as reader:
            reader.await_stories(feeds)
        kinds = [[], *([it] for it in args.also)]
        plan = [kinds, [*map(astuple, documents)], feeds, args.seconds]
        net.continue_far("far", plan)


def far(folder: Path) -> None:
    kinds, rows, feeds, seconds = json.load(sys.stdin)
    documents = [Document(*it) for it in rows]
    with continued(folder) as net:
        time.sleep(ARRIVALS_S)
        crowds = [Crowd(net, flags, documents, feeds, seconds) for flags in kinds]
        jobs = [job for crowd in crowds for job in crowd.jobs()]
        jobs.append(partial(raid, net, ARRIVALS_S + seconds))
        try:
            at_once(lambda job: job(), jobs)
        finally:
            for crowd in crowds:
                crowd.report()


def main() -> None:
    if sys.argv[1:2] == ["far"]:
        return far(Path(sys.argv[2]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600, help="a visit's length")
    parser.add_argument(
        "--also",
        action="append",
        default=[],
        metavar="FLAG",
        help="a second crowd, as in --also=--steady",
    )
    prepare(parser.parse_args())


if __name__ == "__main__":
    main()
