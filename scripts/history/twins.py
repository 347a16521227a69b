"""Pairs of clients that start together, one idle and one as busy as can be."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable

from testnet import in_parallel, run

from history.feeds import Feeds
from history.load import Client, Job, Load, copy_home, running
from history.record import AGE_SECONDS_MIN, FAST_SECONDS, MARK_SECONDS, Event

LANES = ["pocket", "reader", "reader"]
WATCHED_SECONDS = FAST_SECONDS + 15
FETCHES_AT_ONCE, WATCH_SECONDS = 3, 1
# The steady `reader` lane takes 45 s to send it.
PUBLISH_BYTES = 100_000


class Twins:
    """All have one secret, and so the same guards. The caller must keep those from faults."""

    def __init__(self, load: Load, feeds: Feeds) -> None:
        self.load, self.feeds = load, feeds
        self.first = load.new_home("first")
        network = load.network / "network.toml"
        run("client", "start", "--home", self.first, "--network", network, "--offline")
        run("client", "stop", "--home", self.first)
        # Twins that counted from different marks would step down at different times.
        time.sleep((AGE_SECONDS_MIN - time.time()) % MARK_SECONDS + 1)
        # Only the last has a pass, with which its visit carries nothing.
        self.clients = in_parallel(self.join, range(2 * len(LANES)))
        self.ends_at = time.time() + WATCHED_SECONDS
        self.pairs = list(zip(self.clients, self.clients[len(LANES) :], strict=False))
        for idle, busy in self.pairs:
            names: Event = {"idle": idle.home.name, "busy": busy.home.name}
            load.record.note("twins", lane=idle.lane, until=self.ends_at, **names)

    def join(self, place: int) -> Client:
        lane, has_pass = LANES[place % len(LANES)], place == 2 * len(LANES) - 1
        home = self.load.new_home(f"twin-{lane}")
        copy_home(self.first, home)
        options = ["--pass", self.load.network / "publish.pass"] * has_pass
        return self.load.must_join(lane, *options, home=home, is_fast=True)

    def await_end(self) -> None:
        time.sleep(max(0, self.ends_at - time.time()))

    def job(self, stop: threading.Event) -> None:
        work = (job for _, busy in self.pairs for job in self.work(busy))
        with running(*work, *map(self.watcher, self.clients)):
            stop.wait(self.ends_at - time.time())
        in_parallel(self.load.leave, self.clients)

    def watcher(self, client: Client) -> Job:
        def job(stop: threading.Event) -> None:
            known: Event = {}
            while not stop.wait(WATCH_SECONDS):
                known = self.load.note_changes(client, known)

        return job

    def work(self, client: Client) -> list[Job]:
        def repeated(action: Callable[[], object]) -> Job:
            def job(stop: threading.Event) -> None:
                while not stop.is_set():
                    action()

            return job

        load = self.load
        fetching = repeated(
            lambda: load.fetch(client, load.choose(client.lane, FETCHES_AT_ONCE))
        )
        jobs = [self.feeds.watch(client), *[fetching] * FETCHES_AT_ONCE]
        if client is self.clients[-1]:
            jobs.append(lambda _: self.publish(client))
        return jobs

    def publish(self, client: Client) -> None:
        self.load.publish(client, PUBLISH_BYTES)
