"""B5047: kept saves beside a late passphrase, a second tab, a full disk and a refused download."""

from __future__ import annotations

import os
import time
import zipfile
from pathlib import Path

from . import folders
from .browser import query, wait_for
from .desk import BROWSERS, MEGABYTE, NEWEST, Suite
from .films import SAMPLES, key_of
from .keeping import (
    MEBIBYTE,
    SEALED,
    fetched_until_paused,
    keep,
    parts,
    pause_at,
    reload,
    resume_if_held,
    start_afresh,
    unlock,
)
from .stories import PASSPHRASE
from .visitor import Visitor, at_site
from .visits import SPOOL_EARLY
from .ways import second_tab

TAPE = os.urandom(9 * MEGABYTE)


def write_tape(path: Path) -> Path:
    path.write_bytes(TAPE)
    return path


SAMPLES["tape.bin"] = write_tape


def begin(desk: Visitor, until: float, button: str = "#save") -> int:
    """Saves what is open, pauses, and gives how far it has come."""
    pause_at(desk, until)
    desk.start(button)
    return fetched_until_paused(desk)


def look_up_tape(desk: Visitor) -> tuple[str, bytes]:
    """All cases save the same publication."""
    desk.look_up(key := key_of(desk, "tape.bin"))
    return key, TAPE


def fetched_to_the_end(desk: Visitor) -> int:
    desk.await_download(set())
    return int(desk.call("state")["transfers"][-1]["moved"])


def fetched_after_a_late_passphrase(desk: Visitor) -> int:
    """The save stays paused until its tab has gone."""
    keep(desk.tab)
    # The field is emptied once all that has come is kept.
    desk.tab.until(f"!{query('#vault-passphrase')}.value")
    reload(desk)
    unlock(desk.tab)
    resume_if_held(desk.tab)
    return fetched_to_the_end(desk)


@at_site
def a_late_passphrase_keeps_what_has_come_of_a_large_file(desk: Visitor) -> None:
    _, content = look_up_tape(desk)
    desk.tab.value(SPOOL_EARLY)
    fetched = begin(desk, 4.5 * MEBIBYTE)
    fetched += fetched_after_a_late_passphrase(desk)
    assert (desk.downloads / "tape.bin").read_bytes() == content
    assert fetched <= len(content) + MEBIBYTE, fetched
    start_afresh(desk)


@at_site
def a_late_passphrase_keeps_what_has_come_of_a_folder(desk: Visitor) -> None:
    files = {f"{number}.bin": os.urandom(700_001) for number in range(10, 23)}
    desk.write("leak/first.bin", os.urandom(70_000))
    for name, content in files.items():
        desk.write(f"leak/scans/{name}", content)
    desk.look_up(desk.publish(desk.files / "leak"))
    folders.lists(desk.tab, "scans", "first.bin")
    fetched = begin(desk, 4.5 * MEBIBYTE, "#files [aria-label='Save scans']")
    fetched += fetched_after_a_late_passphrase(desk)
    with zipfile.ZipFile(desk.downloads / "scans.zip") as archive:
        assert {it: archive.read(it) for it in archive.namelist()} == files
    assert fetched <= (desk.downloads / "scans.zip").stat().st_size + MEBIBYTE, fetched
    start_afresh(desk)


@at_site
def one_file_in_two_tabs_is_one_save_which_outlasts_either(desk: Visitor) -> None:
    tab, (key, content) = desk.tab, look_up_tape(desk)
    keep(tab)
    fetched = begin(desk, 2.5 * MEBIBYTE)
    with second_tab(desk) as second:
        unlock(second)
        second.shows(NEWEST, "Another tab has this save")
        desk.look_up(key)
        pause_at(desk, fetched + 2 * MEBIBYTE)
        second.click("#save")
        fetched += fetched_until_paused(desk)
        assert len(second.texts("#transfers > li")) == 1
        tab.activate()
        tab.shows(NEWEST, "Another tab has this save")
        second.activate()
    wait_for(lambda: "Another tab" not in tab.text(NEWEST))
    resume_if_held(tab)
    fetched += fetched_to_the_end(desk)
    assert (desk.downloads / "tape.bin").read_bytes() == content
    assert fetched <= len(content) + 2 * MEBIBYTE, fetched
    assert len(tab.value(SEALED)) == 1
    start_afresh(desk)


@at_site
def deleting_what_is_kept_ends_its_saves_and_tells_every_tab(desk: Visitor) -> None:
    tab = desk.tab
    look_up_tape(desk)
    keep(tab)
    begin(desk, 1.5 * MEBIBYTE)
    with second_tab(desk) as locked:
        locked.shows("#vault-title", "Unlock")
        desk.await_all_parts()
        with second_tab(desk) as deleting:
            unlock(deleting)
            deleting.shows(NEWEST)
            desk.await_all_parts()
            deleting.click("#vault-title")
            deleting.click("#vault-forget")
            deleting.shows("#question", "Kept saves end")
            deleting.click("#question-yes")
            wait_for(lambda: not deleting.sees("#transfers"))
        # Whether or not it has noticed by now, these words must not become a passphrase.
        locked.value(f"{query('#vault-passphrase')}.value = 'not {PASSPHRASE}'")
        locked.value(f"{query('#vault-keep')}.click()")
        locked.until(f"{query('#vault-error')}.textContent")
        locked.shows("#vault-title", "Keep follows")
    tab.shows("#vault-title", "Keep follows")
    tab.shows(NEWEST, "has been deleted")
    assert not tab.value(SEALED)


@at_site
def a_kept_save_is_deleted_though_the_storage_is_full(desk: Visitor) -> None:
    tab, origin = desk.tab, {"origin": desk.origin}
    look_up_tape(desk)
    keep(tab)
    begin(desk, 1.5 * MEBIBYTE)
    override = "Storage.overrideQuotaForOrigin"
    tab.driver.execute_cdp_cmd(override, {**origin, "quotaSize": 1000})
    try:
        # Chromium remembers for half a minute how much room there was.
        time.sleep(31)
        desk.steer("Cancel")
        tab.click("#question-yes")
        wait_for(lambda: not tab.sees("#transfers"))
        assert not parts(tab) and len(tab.value(SEALED)) == 1
    finally:
        tab.driver.execute_cdp_cmd(override, origin)
    start_afresh(desk)


@at_site
def a_download_that_went_astray_is_repeated_without_the_network(desk: Visitor) -> None:
    tab, content = desk.tab, os.urandom(300_000)
    desk.look_up(desk.publish(desk.write("memo.bin", content)))
    desk.save()
    (desk.downloads / "memo.bin").unlink()
    # Longer than a handover takes.
    time.sleep(11)
    desk.steer("Download it again")
    desk.await_download(set())
    assert [it.read_bytes() for it in desk.downloads.iterdir()] == [content]
    assert len(tab.texts("#transfers > li")) == 1


@at_site
def known_bug_b5580_a_large_download_cannot_be_repeated(desk: Visitor) -> None:
    desk.look_up(desk.publish(desk.write("reel.bin", os.urandom(300_000))))
    desk.tab.value(SPOOL_EARLY)
    desk.save()
    assert "Download it again" not in desk.tab.text(NEWEST), "B5580 may be fixed"


SUITES = [
    Suite(
        "desk",
        [
            a_late_passphrase_keeps_what_has_come_of_a_large_file,
            a_download_that_went_astray_is_repeated_without_the_network,
            known_bug_b5580_a_large_download_cannot_be_repeated,
        ],
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite(
        "desk",
        [
            a_late_passphrase_keeps_what_has_come_of_a_folder,
            one_file_in_two_tabs_is_one_save_which_outlasts_either,
            deleting_what_is_kept_ends_its_saves_and_tells_every_tab,
        ],
        is_at_site=True,
    ),
    Suite(
        "desk",
        [a_kept_save_is_deleted_though_the_storage_is_full],
        is_at_site=True,
        browsers=["chromium"],
    ),
]
