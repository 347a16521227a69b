"""Notes each second how busy this machine was, to tell its stalls from the product's."""

from __future__ import annotations

import multiprocessing
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from history.record import Recorder

NOTE_SECONDS, SLEEP_SECONDS = 1, 0.02
MACHINE = socket.gethostname()


def watch(record_path: Path) -> None:
    """Runs until it is killed. It has a server's priority, so it wakes as late as one would."""
    record, before = Recorder(record_path), processor_times()
    woken, drops = time.monotonic(), packets_dropped()
    while True:
        start, until, late = time.time(), woken + NOTE_SECONDS, 0.0
        while woken < until:
            time.sleep(SLEEP_SECONDS)
            last, woken = woken, time.monotonic()
            late = max(late, woken - last - SLEEP_SECONDS)
        now = processor_times()
        spent = [new - old for old, new in zip(before, now, strict=True)]
        idle = round((spent[3] + spent[4]) / max(1, sum(spent)), 2)
        dropped, late = packets_dropped() - drops, round(late, 3)
        record.note(
            "machine", start, name=MACHINE, idle=idle, late=late, dropped=dropped
        )
        before, drops = now, drops + dropped


def processor_times() -> list[int]:
    """User, nice, system, idle, waiting for a disk, two kinds of interrupt, and stolen."""
    return list(map(int, Path("/proc/stat").read_text().split()[1:9]))


def packets_dropped() -> int:
    """By the queues of its own interfaces, on the way out."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    return sum(int(line.partition(":")[2].split()[11]) for line in lines)


@contextmanager
def watched(record: Recorder) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=watch, args=[record.path], daemon=True)
    process.start()
    try:
        yield
    finally:
        process.terminate()
        process.join()
