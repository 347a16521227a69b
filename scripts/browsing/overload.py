"""A browser on a computer that has almost no time for it."""

from __future__ import annotations

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import Any

from .desk import Suite
from .memory import family_of
from .visitor import Visitor, at_site

FETCH_S_MAX = 60
RUNS_S, WAITS_S = 0.1, 5.0


@contextmanager
def starved(desk: Visitor) -> Iterator[None]:
    """The browser's processes get short turns. Busy loops would starve the servers too."""
    driver: Any = desk.tab.driver
    processes = family_of(driver.service.process.pid)[1:]
    is_over = threading.Event()

    def take_turns() -> None:
        while not is_over.is_set():
            for order, seconds in ((signal.SIGSTOP, WAITS_S), (signal.SIGCONT, RUNS_S)):
                for process in processes:
                    with suppress(ProcessLookupError):
                        os.kill(process, order)
                time.sleep(seconds)

    (thread := threading.Thread(target=take_turns)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@at_site
def known_bug_b891_a_starved_firefox_takes_over_a_minute_while_servers_fail(
    desk: Visitor,
) -> None:
    if desk.tab.driver.name != "firefox":
        return

    desk.publisher, size = desk.net.client("newsroom").home, 1 << 20

    def is_saved_in_time(name: str, computer: AbstractContextManager[None]) -> bool:
        desk.look_up(desk.publish(desk.write(name, os.urandom(size))))
        desk.start()
        saved, start = desk.downloads / name, time.monotonic()
        with computer:
            while time.monotonic() < start + FETCH_S_MAX:
                if saved.exists() and saved.stat().st_size == size:
                    return True
                time.sleep(0.5)
        return False

    desk.net.fault("pause", [1])
    try:
        assert is_saved_in_time("calm.bin", nullcontext())
        assert not is_saved_in_time("late.bin", starved(desk)), "B891 may be fixed"
    finally:
        desk.net.fault("resume", [1])


SUITES = [
    Suite(
        "reader",
        [known_bug_b891_a_starved_firefox_takes_over_a_minute_while_servers_fail],
        starts_fast=True,
        is_slow=True,
        has_own_network=True,
        is_at_site=True,
    )
]
