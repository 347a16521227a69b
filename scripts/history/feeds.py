"""Real clients that post to feeds and follow them."""

from __future__ import annotations

import json
import os
import random
import threading
import time
from pathlib import Path

from testnet import in_parallel, run

from history.judge_feeds import seconds_allowed
from history.load import HUNG_SECONDS, SIZE_MIN, Client, Job, Load, attempt, running
from history.record import MARKER, Event, read
from history.tap import Tap

# Two machines race to post to the first.
FEEDS = ["raced", "alone"]
# Each one's lane, and whether it has a fast start.
FOLLOWERS = [
    (it, is_fast) for it in ["pocket", "reader", "desk"] for is_fast in [False, True]
]
# This share of the posts is killed, within this time, and then repeated.
INTERRUPTED_SHARE, INTERRUPTED_SECONDS = 0.2, 10
# These shares correct the feed's newest entry, have copies, and are followed by a repeat.
CORRECTING_SHARE, COPIED_SHARE, REPEATING_SHARE = 0.4, 0.2, 0.4
# A repeat is of one of the feed's newest few entries.
STORY_COPIES, RECENT_POSTS = 2, 4
POST_REST_SECONDS, LOOK_SECONDS = 12, 1
# A test network's editions are a grace period apart.
EDITION_SECONDS = 20


class Feeds:
    def __init__(self, load: Load) -> None:
        self.load, self.record = load, load.record
        self.lists: dict[Client, list[Event]] = {}
        self.confirmed: dict[str, list[Event]] = {it: [] for it in FEEDS}
        for feed in FEEDS:
            if not self.secret(feed).exists():
                run(
                    "feed",
                    "create",
                    "--output",
                    self.secret(feed),
                    "--name",
                    f"{MARKER} {feed}",
                )

    def secret(self, feed: str) -> Path:
        return self.load.network / f"{feed}.feed"

    def posters(self, clients: list[Client]) -> list[Job]:
        def poster(client: Client, feed: str) -> Job:
            def job(stop: threading.Event) -> None:
                while not stop.wait(random.uniform(0, 2 * POST_REST_SECONDS)):
                    self.post(client, feed)
                    if random.random() < REPEATING_SHARE:
                        self.repeat(client, feed)

            return job

        return list(map(poster, clients, [FEEDS[0], *FEEDS]))

    def post(self, client: Client, feed: str) -> None:
        """A new story, or a known file if the network has no room for one."""
        story = self.load.publish(client, SIZE_MIN) or self.load.documents[0]
        numbers = [it["number"] for it in self.confirmed[feed]]
        is_correction = numbers and random.random() < CORRECTING_SHARE
        terms = {
            "feed": feed,
            "title": f"{MARKER} {os.urandom(8).hex()}",
            "key": story.key,
            "replaces": max(numbers) if is_correction else None,
            "copies": STORY_COPIES if random.random() < COPIED_SHARE else 1,
        }
        if number := self.send(client, terms):
            self.confirmed[feed].append({"number": number, "terms": terms})

    def repeat(self, client: Client, feed: str) -> None:
        """Runs the command of a confirmed post again, which may be another machine's."""
        if recent := self.confirmed[feed][-RECENT_POSTS:]:
            self.send(client, random.choice(recent)["terms"])

    def send(self, client: Client, terms: Event) -> int | None:
        left, start = client.stripes_left(), time.time()
        words = ["--home", client.home, "--feed", self.secret(terms["feed"])]
        for name in ["title", "replaces", "copies"]:
            words += [f"--{name}", terms[name]] * (terms[name] is not None)
        is_interrupted = random.random() < INTERRUPTED_SHARE
        first = (
            random.uniform(0, INTERRUPTED_SECONDS) if is_interrupted else HUNG_SECONDS
        )
        for seconds in [first, HUNG_SECONDS]:
            output, error = attempt(
                "feed", "post", *words, stdin=terms["key"], seconds=seconds
            )
            if error != "" or output or not is_interrupted:
                break
        number = int(output) if output.strip() else None
        self.record.note(
            "post",
            start,
            client=client.home.name,
            **terms,
            number=number,
            error=None if output else error,
            charged=left - client.stripes_left(),
        )
        return number

    def follow(self, lane: str, is_fast: bool) -> Job:
        return self.watch(self.load.must_join(lane, is_fast=is_fast))

    def watch(self, client: Client) -> Job:
        """Follows every feed. The job notes the client's list, and opens what is ready."""
        for feed in FEEDS:
            run(
                "follow",
                "--home",
                client.home,
                stdin=run("feed", "address", "--feed", self.secret(feed)),
            )
        self.record.note(
            "follow", client=client.home.name, lane=client.lane, feeds=FEEDS
        )
        self.lists[client] = []

        def job(stop: threading.Event) -> None:
            while not stop.wait(LOOK_SECONDS):
                ready = {it["key"] for it in self.look(client) if it["ready"]}
                if stories := [it for it in self.load.documents if it.key in ready]:
                    self.load.fetch(client, random.choice(stories), "open")
            self.look(client, is_last=True)

        return job

    def entries(self, client: Client) -> list[Event]:
        names = ["number", "title", "key", "edition", "ready", "forked"]
        names += ["other_keys", "replaces", "replaced_by"]
        return [
            {"feed": row["feed"].removeprefix(f"{MARKER} ")}
            | {it: row[it] for it in names}
            for row in json.loads(run("stories", "--home", client.home, "--json"))
        ]

    def look(self, client: Client, *, is_last: bool = False) -> list[Event]:
        start, entries = time.time(), self.entries(client)
        if is_last or entries != self.lists[client]:
            self.record.note("stories", start, client=client.home.name, entries=entries)
        self.lists[client] = entries
        return entries

    def followers(self) -> list[Job]:
        return in_parallel(lambda it: self.follow(*it), FOLLOWERS)

    def await_followers(self) -> None:
        """Waits until all but the slowest lane have every story, or are past their time."""
        posts = (it for it in read([self.record.path]) if it["kind"] == "post")
        titles = {it["title"] for it in posts if it["error"] is None}
        clients = [
            it for it in self.lists if it in self.load.clients and it.lane != "pocket"
        ]
        seconds = max(seconds_allowed(it.lane, len(FEEDS)) for it in clients)
        until = time.time() + EDITION_SECONDS + seconds + 5 * LOOK_SECONDS
        while time.time() < until and not all(
            titles <= {it["title"] for it in self.lists[client] if it["ready"]}
            for client in clients
        ):
            time.sleep(LOOK_SECONDS)

    def catch_up(self) -> None:
        """Every entry, through clients that have never seen the network."""
        newcomers = [self.follow("reader", is_fast) for is_fast in [False, True]]
        with running(Tap(self.load).watch, *newcomers):
            time.sleep(5 * LOOK_SECONDS)
            self.await_followers()
