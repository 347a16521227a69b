"""What two reloads and a minute offline cost a large save under a passphrase."""

from __future__ import annotations

import time

from outages import drop_out
from testnet import Document

from .desk import MEGABYTE, NEWEST
from .keeping import keep, reload, resume_if_held, unlock
from .memory import is_saved
from .visitor import Visitor


def fetched_at(desk: Visitor, count: float) -> int:
    """Waits until the save has come so far. Gives what it has fetched since the last reload."""
    while True:
        save = desk.call("state")["transfers"][-1]
        assert save["phase"] != "failed", desk.tab.text(NEWEST)
        if save["done"] >= count:
            return int(save["moved"])
        time.sleep(1)


def of_save(desk: Visitor, document: Document) -> None:
    size = document.size
    desk.tidy()
    keep(desk.tab)
    desk.look_up(document.key)
    start = time.monotonic()
    desk.start()
    fetched = 0
    for share in (0.25, 0.5):
        fetched += fetched_at(desk, share * size)
        reload(desk)
        unlock(desk.tab)
        resume_if_held(desk.tab)
    fetched_at(desk, 0.75 * size)
    drop_out(60)
    fetched += fetched_at(desk, size)
    desk.await_download(set())
    seconds = time.monotonic() - start
    assert is_saved(desk, document)
    print(
        f"Saved {size // MEGABYTE} MB exactly in {seconds:.0f} s.",
        f"The save was given {fetched / size - 1:.2%} of it twice",
    )
