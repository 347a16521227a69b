"""What the site keeps under a passphrase: unfinished saves and follows."""

from __future__ import annotations

import os
import zipfile

from . import folders
from .browser import Tab, query, wait_for
from .desk import BROWSERS, MEGABYTE, NEWEST, Suite
from .stories import PASSPHRASE, Feed, await_seen, opener
from .visitor import (
    Visitor,
    answer_if_asked,
    at_site,
    is_in_profile,
    linked,
    open_held,
    with_factory,
)
from .ways import erase, second_tab

MEBIBYTE = 1 << 20
# The length of each record of the vault, by its name. From the disk, WebKit shows the page none.
SEALED = with_factory("""
  const opening = factory.open("lanternshelf");
  opening.onupgradeneeded = () => (opening.transaction.abort(), resolve({}));
  opening.onerror = (event) => event.preventDefault();
  opening.onsuccess = () => {
    const store = opening.result.transaction("kept").objectStore("kept");
    const [names, values] = [store.getAllKeys(), store.getAll()];
    const entries = () => names.result.map((name, at) => [name, values.result[at].length]);
    values.onsuccess = () => resolve(Object.fromEntries(entries().filter(([name]) => name.includes(" vault"))));
    opening.result.close();
  };
""")
# The page pauses by itself, since the save might end before a busy test could.
PAUSE_AT = f"""((count) => void (window.pauser = setInterval(() => {{
  if (!({query(f"{NEWEST} progress")}?.value >= count && {query(NEWEST)}.dataset.phase == "running")) return;
  clearInterval(pauser);
  {query(f"{NEWEST} [aria-label^=Pause]")}.click();
}}, 10)))"""


def keep(tab: Tab) -> None:
    tab.click("#vault-title")
    tab.value(f"{query('#vault-passphrase')}.value = {PASSPHRASE!r}")
    tab.value(f"{query('#vault-again')}.value = {PASSPHRASE!r}")
    tab.click("#vault-keep")
    tab.shows("#vault-title", "are kept")


def unlock(tab: Tab, passphrase: str = PASSPHRASE) -> None:
    tab.shows("#vault-title", "Unlock")
    tab.value(f"{query('#vault-passphrase')}.value = {passphrase!r}")
    tab.click("#vault-keep")


def reload(desk: Visitor) -> None:
    desk.visit(desk.origin)
    desk.tab.shows("#connection", "Connected")
    desk.await_all_parts()


def start_afresh(desk: Visitor) -> None:
    erase(desk.tab)
    desk.tidy()
    desk.choose("desk", starts_fast=False)


def pause_at(desk: Visitor, count: float) -> None:
    desk.tab.value(f"{PAUSE_AT}({count})")


def fetched_until_paused(desk: Visitor) -> int:
    desk.tab.shows(NEWEST, "Paused")
    return int(desk.call("state")["transfers"][-1]["moved"])


def resume_if_held(tab: Tab) -> None:
    """Spares it its random wait. That may end by itself first, so no pointer aims at the button."""
    tab.shows(NEWEST)
    button = query(f"{NEWEST} [aria-label^='Resume now']")
    tab.value(f"{button}?.click()")


def parts(tab: Tab) -> list[int]:
    return [size for name, size in tab.value(SEALED).items() if " part " in name]


@at_site
def a_kept_save_outlasts_two_reloads_and_shows_nothing_of_its_file(
    desk: Visitor,
) -> None:
    tab, mark = desk.tab, os.urandom(16).hex()
    content = b"".join(mark.encode() + os.urandom(100_000) for _ in range(130))
    desk.look_up(desk.publish(desk.write(f"{mark}.bin", content)))
    keep(tab)
    pause_at(desk, 2.5 * MEBIBYTE)
    desk.start()
    fetched = fetched_until_paused(desk)
    assert len(parts(tab)) in (8, 10, 12, 14) and len(set(parts(tab))) == 1
    assert not is_in_profile(desk, mark)

    reload(desk)
    assert not tab.sees("#transfers")
    unlock(tab, "these are other words")
    tab.shows("#vault-error", "not the passphrase")
    tab.check_accessibility()
    pause_at(desk, 6.5 * MEBIBYTE)
    unlock(tab)
    resume_if_held(tab)
    fetched += fetched_until_paused(desk)

    reload(desk)
    unlock(tab)
    resume_if_held(tab)
    desk.await_download(set())
    fetched += desk.call("state")["transfers"][-1]["moved"]
    assert (desk.downloads / f"{mark}.bin").read_bytes() == content
    assert len(content) <= fetched <= len(content) + 2 * MEBIBYTE, fetched
    assert not parts(tab)
    start_afresh(desk)


@at_site
def a_folder_that_is_kept_midway_goes_on_by_itself_on_another_lane(
    desk: Visitor,
) -> None:
    tab = desk.tab
    files = {f"{name}.bin": os.urandom(3 * MEGABYTE) for name in "abc"}
    desk.write("leak/first.bin", os.urandom(70_000))
    for name, content in files.items():
        desk.write(f"leak/scans/{name}", content)
    desk.look_up(desk.publish(desk.files / "leak"))
    folders.lists(tab, "scans", "first.bin")
    pause_at(desk, 1.5 * MEBIBYTE)
    desk.start("#files [aria-label='Save scans']")
    fetched_until_paused(desk)
    keep(tab)
    # The vault is made first, and the save joins it a moment later.
    wait_for(lambda: desk.call("state")["transfers"][-1]["isKept"])
    pause_at(desk, desk.progress() + MEBIBYTE)
    desk.steer("Resume")
    wait_for(lambda: parts(tab))
    tab.shows(NEWEST, "Paused")
    desk.choose("desk", starts_fast=True)
    desk.await_download(set())
    with zipfile.ZipFile(desk.downloads / "scans.zip") as archive:
        assert {it: archive.read(it) for it in archive.namelist()} == files
    start_afresh(desk)


@at_site
def cancelling_or_erasing_removes_a_kept_save(desk: Visitor) -> None:
    tab = desk.tab
    desk.look_up(desk.publish(desk.write("long.bin", os.urandom(9 * MEGABYTE))))
    keep(tab)
    for is_erased in (False, True):
        pause_at(desk, 1.5 * MEBIBYTE)
        desk.start()
        fetched_until_paused(desk)
        assert parts(tab)
        if is_erased:
            erase(tab)
            assert not tab.value(SEALED)
        else:
            desk.steer("Cancel")
            tab.click("#question-yes")
            wait_for(lambda: not tab.sees("#transfers") and not parts(tab))
    desk.tidy()
    desk.choose("desk", starts_fast=False)


@at_site
def kept_follows_come_back_with_what_is_new_since(desk: Visitor) -> None:
    tab, feed, other = desk.tab, Feed(desk, "The Quay"), Feed(desk, "The Pier")
    feed.post("Seen before", "One.")
    other.post("From another tab", "Two.")
    feed.follow()
    await_seen(desk, "Seen before")
    keep(tab)
    with second_tab(desk) as second:
        unlock(second)
        second.shows(opener("Seen before"))
        desk.tab = second
        other.follow()
        desk.tab = tab
    # This tab knows nothing of the other's follow, and must not write over it.
    Feed(desk, "The Dock").follow()
    assert not is_in_profile(desk, "The Quay")

    tab.go("about:blank")
    feed.post("Posted meanwhile", "Three.")
    reload(desk)
    assert "Seen before" not in tab.text()
    unlock(tab)
    tab.shows(opener("Posted meanwhile"))
    tab.shows(opener("From another tab"))
    tab.click("#feeds .new button")
    tab.shows("#timeline-title", "New stories")
    wait_for(lambda: "Seen before" not in tab.text("#timeline"))
    assert tab.sees(opener("Posted meanwhile"))

    tab.click("#vault-title")
    tab.click("#vault-forget")
    tab.click("#question-yes")
    tab.shows("#vault-title", "Keep follows")
    assert not tab.value(SEALED)


@at_site
def the_single_file_keeps_a_save_under_its_one_passphrase(desk: Visitor) -> None:
    tab, content = desk.tab, os.urandom(9 * MEGABYTE)

    def start() -> None:
        desk.visit((desk.site.folder / "lanternshelf.html").as_uri())
        tab.shows("#sealing")
        tab.value(f"{query('#seal')}.value = {PASSPHRASE!r}")
        tab.click("#unmetered")
        tab.click("#question-yes")
        tab.shows("#connection", "Connected")

    key = desk.publish(desk.write("tape.bin", content))
    start()
    desk.look_up(key)
    keep(tab)
    pause_at(desk, 3.5 * MEBIBYTE)
    desk.start()
    fetched_until_paused(desk)
    start()
    resume_if_held(tab)
    desk.await_download(set())
    assert (desk.downloads / "tape.bin").read_bytes() == content
    assert desk.call("state")["transfers"][-1]["moved"] <= len(content) - 3 * MEBIBYTE
    erase(tab)


@at_site
def a_copied_link_is_a_web_address_that_a_chat_may_encode(desk: Visitor) -> None:
    tab = desk.tab
    desk.write("notes/memo (1).txt", b"Pay on Friday.")
    desk.look_up(desk.publish(desk.files / "notes"))
    # The browser's history keeps the key of a link that is opened, as the page says.
    desk.keys.pop()
    folders.press(tab, "Read memo (1).txt")
    link = folders.copied_link(tab)
    assert link.startswith(f"{desk.origin}/#shelf1"), link
    desk.visit(link.replace("(", "%28").replace(")", "%29"))
    answer_if_asked(tab)
    open_held(tab)
    tab.shows("#viewer pre", "Pay on Friday.")
    desk.await_all_parts()


@at_site
def the_address_keeps_a_key_only_while_that_is_open(desk: Visitor) -> None:
    """B5043."""
    tab, first = desk.tab, linked(desk, "first.txt", b"one")
    second = desk.publish(desk.write("second.txt", b"two"))
    for is_replaced in (False, True):
        tab.value(f"location.hash = {first!r}")
        tab.shows("#item-name", "first.txt")
        assert tab.value("location.hash") == first
        if is_replaced:
            desk.look_up(second)
            tab.shows("#item-name", "second.txt")
            tab.until("!location.hash")
        tab.click("#close")
        tab.until("!history.state?.depth && !location.hash")


SUITES = [
    Suite(
        "desk",
        [
            a_kept_save_outlasts_two_reloads_and_shows_nothing_of_its_file,
            the_single_file_keeps_a_save_under_its_one_passphrase,
        ],
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite(
        "desk",
        [
            cancelling_or_erasing_removes_a_kept_save,
            a_folder_that_is_kept_midway_goes_on_by_itself_on_another_lane,
        ],
        is_at_site=True,
    ),
    Suite(
        "reader",
        [
            kept_follows_come_back_with_what_is_new_since,
            a_copied_link_is_a_web_address_that_a_chat_may_encode,
            the_address_keeps_a_key_only_while_that_is_open,
        ],
        starts_fast=True,
        is_at_site=True,
    ),
]
