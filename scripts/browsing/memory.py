"""How much memory the site takes to save a large file."""

from __future__ import annotations

import hashlib
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from testnet import Client

from .desk import MEGABYTE, NEWEST
from .keeping import keep
from .visitor import Visitor


def family_of(pid: int) -> list[int]:
    """A process, and then all below it."""
    family = [pid]
    with suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                for child in children.read_text().split():
                    family += family_of(int(child))
    return family


def used_by(pid: int) -> int:
    """By a process and all below it, without the files that they map. A shared page counts once."""
    total = 0
    for member in family_of(pid):
        with suppress(OSError):
            for line in Path(f"/proc/{member}/smaps_rollup").read_text().splitlines():
                if line.startswith(("Pss_Anon", "Pss_Shmem")):
                    total += 1024 * int(line.split()[1])
    return total


def of_save(desk: Visitor, size: int, is_kept: bool) -> None:
    document, saved = Client(desk.publisher).publish(size), desk.downloads / "document"
    driver: Any = desk.tab.driver
    desk.tab.go("about:blank")
    time.sleep(5)
    empty = peak = used_by(driver.service.process.pid)
    desk.tidy()
    if is_kept:
        keep(desk.tab)
    desk.look_up(document.key)
    start = time.monotonic()
    desk.start()
    while not saved.exists() or saved.stat().st_size < size:
        assert "Failed" not in desk.tab.text(NEWEST), desk.tab.text(NEWEST)
        peak = max(peak, used_by(driver.service.process.pid))
        time.sleep(0.2)
    seconds = time.monotonic() - start
    with saved.open("rb") as file:
        assert hashlib.file_digest(file, "sha256").hexdigest() == document.sha256
    print(
        f"{driver.name} saved {size // MEGABYTE} MB exactly in {seconds:.0f} s. It used "
        f"{empty // MEGABYTE} MB with an empty tab, and at most {(peak - empty) // MEGABYTE} MB more"
    )
