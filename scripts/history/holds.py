"""Clients that hold the `field` lane: one idle, two that fetch all along, and a reporter."""

from __future__ import annotations

import threading
import time

from testnet import Document, in_parallel, run

from history.load import Client, Job, Load, pass_path, running
from history.record import HOLD_MARK_SECONDS, HOLD_SECONDS
from history.tap import Tap

# On `reader` this takes two minutes, so a fetch that began again at a mark would be far too late.
FETCH_BYTES = {"reader": 4_000_000, "pocket": 400_000}
# The steady `reader` lane takes 45 s to send it, and `field` under two.
PUBLISH_BYTES = 100_000
# How long before a hold's beginning and its end a publish starts, so that it meets them.
PUBLISH_LEADS = 20, 0.7
# Clients ask this far apart, and a mark must not come between them.
ASKING_SECONDS, NOTICE_SECONDS = 3, 20
WATCHED_SECONDS = 45


def hold(load: Load, *, is_whole: bool) -> None:
    """Watches until a little after the hold's beginning, or after its end if it `is_whole`."""
    options = "--pass", pass_path(load.network, "small")
    reporter, author = load.must_join("reader", *options), load.join_unlimited()
    files = {lane: load.publish(author, size) for lane, size in FETCH_BYTES.items()}
    load.leave(author)
    *busy, idle = in_parallel(load.must_join, [*files, "reader"])
    if (left := seconds_to_mark()) < NOTICE_SECONDS:
        time.sleep(left + 1)
    begins = time.time() + seconds_to_mark()
    marks = [begins, begins + HOLD_SECONDS][: 1 + is_whole]
    with running(Tap(load).watch, *(fetcher(load, it, files[it.lane]) for it in busy)):
        for client in [*busy, idle, reporter]:
            time.sleep(ASKING_SECONDS)
            run("client", "hold", "--home", client.home, "--hours", 1)
            load.record.note("hold", client=client.home.name, lane=client.lane)
        load.await_draw(reporter, "small", is_thief=False)
        for mark, lead in zip(marks, PUBLISH_LEADS, strict=False):
            sleep_until(mark - lead)
            load.publish(reporter, PUBLISH_BYTES)
        sleep_until(marks[-1] + WATCHED_SECONDS)
    load.dismiss()


def fetcher(load: Load, client: Client, document: Document | None) -> Job:
    def job(stop: threading.Event) -> None:
        while document and not stop.is_set():
            load.fetch(client, document)

    return job


def seconds_to_mark() -> float:
    return -time.time() % HOLD_MARK_SECONDS


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
