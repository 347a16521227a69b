"""Readers with default settings, who come and go."""

from __future__ import annotations

import random
import threading
import time

from testnet import run

from history.feeds import Feeds
from history.load import LANE_SECONDS_MAX, Client, Load, running
from history.record import LANE_RATES, VISIT_STEPS

PASSPHRASE = "a passphrase for the history check"
STAY_SECONDS = 10, 40
# Two grace periods lie in between.
AWAY_SECONDS = 5, 50
# A large file takes at most so long on a visit, and on the steady lane if the visit fails.
VISIT_SECONDS_MAX, STEADY_SECONDS_MAX = 20, 180


class Visitor:
    """One home. Each visit gives it a new name, so that each is judged as a client of its own."""

    def __init__(self, load: Load, lane: str) -> None:
        self.load, self.lane = load, lane
        self.home = load.new_home(f"visitor-{lane}")
        self.name = self.home.name

    def arrive(self) -> Client | None:
        self.home = self.home.replace(self.load.new_home(f"visitor-{self.lane}"))
        return self.load.join(self.lane, home=self.home, is_fast=True, owner=self.name)

    def read_news(self, feeds: Feeds, stop: threading.Event) -> None:
        """Follows and fetches on each visit, and afterwards opens what was kept, offline."""
        while not stop.wait(random.choice(AWAY_SECONDS)):
            if client := self.arrive():
                self.unlock()
                with running(feeds.watch(client)):
                    self.fetch_large(client)
                    with running(self.load.reader(client)):
                        stop.wait(random.uniform(*STAY_SECONDS))
                self.load.leave(client)
                self.read_offline(feeds, client)

    def fetch_large(self, client: Client) -> None:
        """A file that a steady reader would not ask for, and the larger the likelier."""
        steady, (_, fast) = LANE_RATES[self.lane], VISIT_STEPS[self.lane][0]
        least = steady * LANE_SECONDS_MAX
        most = min(fast * VISIT_SECONDS_MAX, steady * STEADY_SECONDS_MAX)
        if large := [it for it in self.load.documents if least < it.size <= most]:
            (chosen,) = random.choices(large, [it.size for it in large])
            self.load.fetch(client, chosen)

    def unlock(self) -> None:
        run("keep", "--home", self.home, "--size", "8MiB", stdin=PASSPHRASE)

    def read_offline(self, feeds: Feeds, client: Client) -> None:
        start = time.time()
        run("client", "start", "--home", self.home, "--offline")
        try:
            self.unlock()
            entries = feeds.entries(client)
            ready = {it["key"] for it in entries if it["ready"]}
            for story in (it for it in self.load.documents if it.key in ready):
                self.load.fetch(client, story, "open")
            sockets = client.connections()
        finally:
            run("client", "stop", "--home", self.home)
        self.load.record.note(
            "offline", start, client=self.home.name, entries=entries, sockets=sockets
        )
