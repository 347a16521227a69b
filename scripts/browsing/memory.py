"""How much memory the site takes to save a large file."""

from __future__ import annotations

import hashlib
import os
import time
from contextlib import suppress
from pathlib import Path

from starved_twins import pin
from testnet import Document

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


def publish(desk: Visitor, megabytes: int, noise_percent: int) -> Document:
    """The rest of each megabyte is zeros."""
    path, digest = desk.folder / "document", hashlib.sha256()
    with path.open("wb") as file:
        for _ in range(megabytes):
            part = os.urandom(MEGABYTE * noise_percent // 100).ljust(MEGABYTE, b"\0")
            file.write(part)
            digest.update(part)
    key = desk.publish(path)
    path.unlink()
    return Document(key, megabytes * MEGABYTE, digest.hexdigest())


def is_saved(desk: Visitor, document: Document) -> bool:
    with (desk.downloads / "document").open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == document.sha256


def hold_to(pid: int, core: int) -> None:
    """A process and all below it, and so whatever they start later."""
    for member in family_of(pid):
        with suppress(OSError):
            pin(member, core)


def of_save(desk: Visitor, document: Document, is_kept: bool) -> None:
    size, saved = document.size, desk.downloads / "document"
    desk.tab.go("about:blank")
    time.sleep(5)
    empty = peak = used_by(desk.driver_pid())
    desk.tidy()
    if is_kept:
        keep(desk.tab)
    desk.look_up(document.key)
    start = time.monotonic()
    desk.start()
    while not saved.exists() or saved.stat().st_size < size:
        assert "Failed" not in desk.tab.text(NEWEST), desk.tab.text(NEWEST)
        peak = max(peak, used_by(desk.driver_pid()))
        time.sleep(0.2)
    seconds = time.monotonic() - start
    assert is_saved(desk, document)
    print(
        f"{desk.tab.driver.name} saved {size // MEGABYTE} MB exactly in {seconds:.0f} s. It used "
        f"{empty // MEGABYTE} MB with an empty tab, and at most {(peak - empty) // MEGABYTE} MB more"
    )
