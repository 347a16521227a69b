"""The whole load: readers, reporters, folders, feeds and visitors, and a thief who has a reporter's pass."""

from __future__ import annotations

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from testnet import in_parallel

from history.feeds import Feeds
from history.folders import Folders
from history.load import (
    PASSES,
    SIZE_MIN,
    Client,
    Job,
    Load,
    copy_home,
    pass_path,
    running,
)
from history.tap import Tap
from history.twins import Twins
from history.visits import Visitor

FIRST_FILES = 11
THEFT_REST_SECONDS = CRASH_REST_SECONDS = 10
# The lanes of readers with a fast start who stay, and of those who come and go.
FAST_READERS, VISITORS = ["reader", "pocket"], ["reader", "reader", "pocket"]


class Mix:
    def __init__(
        self,
        load: Load,
        lanes: list[str],
        rest_seconds: float,
        *,
        has_twins: bool = True,
    ) -> None:
        self.load, self.tap, self.feeds = load, Tap(load), Feeds(load)
        names = ["newsroom", "desk", "small", "crashing", "folders"]
        names += ["post0", "post1", "post2"]
        with running(self.stock):
            reporters = in_parallel(self.join_reporter, names)
        self.authors, self.victim = reporters[:2], reporters[2]
        # Taken while it has all its tokens.
        self.stolen = load.folder / "stolen"
        copy_home(self.victim.home, self.stolen)
        fast = in_parallel(partial(load.must_join, is_fast=True), FAST_READERS)
        folders = Folders(load)
        searchers = [load.must_join("reader", is_fast=it) for it in (False, True)]
        self.jobs: list[Job] = [
            folders.publisher(reporters[4]),
            *map(folders.reader, searchers),
            *map(load.reader, fast),
            *(partial(Visitor(load, it).read_news, self.feeds) for it in VISITORS),
            load.crasher(reporters[3], CRASH_REST_SECONDS),
            *map(load.reader, in_parallel(load.must_join, lanes)),
            *(load.publisher(it, rest_seconds) for it in self.authors),
            *self.feeds.posters(reporters[5:]),
            self.overspend,
        ]
        self.followers = self.feeds.followers()
        self.has_twins = has_twins
        self.twins: Twins | None = None

    def join_reporter(self, name: str) -> Client:
        lane = "newsroom" if name == "newsroom" else "desk"
        return self.load.join_reporter(lane, name, is_fast=name == "crashing")

    def stock(self, _: threading.Event) -> None:
        """Publishes the first files, while the reporters draw their allowances."""
        author = self.load.join_unlimited()
        for size in [SIZE_MIN, *[None] * FIRST_FILES]:
            self.load.publish(author, size)
        self.load.leave(author)

    def guards(self) -> list[str]:
        """The addresses of the guards that clients use now."""
        guards = dict(self.tap.guards)
        return [
            guard for client, guard in guards.items() if client in self.load.clients
        ]

    def spared(self) -> set[str]:
        """The addresses of the twins' guards, for as long as the twins run."""
        twins = self.twins.clients if self.twins else []
        present = (it for it in twins if it in self.load.clients)
        return {peer for it in present for peer in self.tap.peers[it]}

    def await_twins(self) -> None:
        if self.twins:
            self.twins.await_end()

    @contextmanager
    def running(self) -> Iterator[None]:
        """Runs until the block ends and the followers have caught up. Then every client stops."""
        with running(self.tap.watch, *self.followers):
            if self.has_twins:
                self.twins = Twins(self.load, self.feeds)
                self.jobs.append(self.twins.job)
            with running(*self.jobs):
                yield
            self.feeds.await_followers()
        self.load.dismiss()

    def overspend(self, stop: threading.Event) -> None:
        """A reporter uses up a small pass. Then new homes and copies of the old one try it."""
        for _ in range(PASSES["small"] + 1):
            self.load.publish(self.victim, SIZE_MIN)
        self.load.leave(self.victim)
        is_copy = True
        while not stop.wait(THEFT_REST_SECONDS):
            home = self.load.new_home("thief")
            if is_copy:
                copy_home(self.stolen, home)
            options = "--pass", pass_path(self.load.network, "small")
            if thief := self.load.join("desk", *options, home=home):
                self.load.await_draw(thief, "small", is_thief=True)
                self.load.publish(thief, SIZE_MIN)
                self.load.leave(thief)
            is_copy = not is_copy
