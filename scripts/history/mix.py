"""The whole load: readers, reporters, feeds, and a thief who has a reporter's pass."""

from __future__ import annotations

import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from testnet import in_parallel

from history.feeds import Feeds
from history.load import PASSES, SIZE_MIN, Load, pass_path, running
from history.tap import Tap

FIRST_FILES = 11
THEFT_REST_SECONDS = 10


class Mix:
    def __init__(self, load: Load, lanes: list[str], rest_seconds: float) -> None:
        self.load, self.tap, self.feeds = load, Tap(load), Feeds(load)
        names = ["newsroom", "desk", "small", "post0", "post1", "post2"]
        reporters = in_parallel(
            lambda it: load.join_reporter(
                "newsroom" if it == "newsroom" else "desk", it
            ),
            names,
        )
        self.authors, self.victim = reporters[:2], reporters[2]
        # Taken while it has all its tokens.
        self.stolen = load.folder / "stolen"
        in_use = shutil.ignore_patterns("control", "lock", "pid", ".*")
        shutil.copytree(self.victim.home, self.stolen, ignore=in_use)
        for size in [SIZE_MIN, *[None] * FIRST_FILES]:
            load.publish(self.authors[0], size)
        self.jobs = [
            *map(load.reader, in_parallel(load.must_join, lanes)),
            *(load.publisher(it, rest_seconds) for it in self.authors),
            *self.feeds.posters(reporters[3:]),
            self.overspend,
        ]
        self.followers = self.feeds.followers()

    @contextmanager
    def running(self) -> Iterator[None]:
        """Runs until the block ends and the followers have caught up. Then every client stops."""
        with running(self.tap.watch, *self.followers):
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
                shutil.copytree(self.stolen, home, dirs_exist_ok=True)
            options = "--pass", pass_path(self.load.network, "small")
            if thief := self.load.join("desk", *options, home=home):
                self.load.await_draw(thief, "small", is_thief=True)
                self.load.publish(thief, SIZE_MIN)
                self.load.leave(thief)
            is_copy = not is_copy
