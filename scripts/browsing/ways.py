"""How a page connects: its first question, its bridges, and what other tabs and the browser do to those."""

from __future__ import annotations

import base64
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager

from testnet import network, run

from . import articles, stories
from .browser import NARROW, WIDE, Tab, wait_for
from .desk import Desk, Suite
from .visitor import (
    SETTINGS,
    STORED,
    Visitor,
    answer_if_asked,
    at_site,
    is_in_profile,
    linked,
    open_held,
    resume_lane_if_asked,
    with_factory,
)

# As when the reader, or the browser, clears the site's data.
CLEARED = with_factory("""
  const clearing = factory.deleteDatabase("lanternshelf");
  clearing.onsuccess = () => resolve(true);
  clearing.onblocked = () => setTimeout(resolve, 20_000, false);
""")
FULL_DISK = (
    "void (IDBObjectStore.prototype.put = function () { this.transaction.abort(); })"
)
STORE_BRIDGES = with_factory("""
  const opening = factory.open("lanternshelf");
  opening.onupgradeneeded = () => opening.result.createObjectStore("kept");
  opening.onsuccess = () => {
    const writing = opening.result.transaction("kept", "readwrite");
    writing.objectStore("kept").put({bridges: %s}, "settings 1");
    writing.oncomplete = () => resolve(opening.result.close() ?? null);
  };
""")
# Several times what a client takes to find its guard again.
REDIAL_S = 20
ASKS = "Nothing connects until you answer"


@contextmanager
def second_tab(desk: Visitor, url: str = "") -> Iterator[Tab]:
    first = desk.tab
    desk.tab = Tab(first.driver, url or desk.origin)
    try:
        resume_lane_if_asked(desk.tab)
        yield desk.tab
    finally:
        first.driver.close()
        desk.tab = first
        first.activate()


def use_bridge(desk: Visitor, number: int) -> str:
    line = (desk.net.dir / "bridges.txt").read_text().split()[number]
    desk.tab.shows("#bridges summary")
    if not desk.tab.sees("#bridge-lines"):
        desk.tab.click("#bridges summary")
    desk.tab.fill("#bridge-lines", line)
    desk.tab.click("#use-bridges")
    desk.tab.shows("#bridges-saved", "1 bridge")
    return line


def erase(tab: Tab) -> None:
    tab.click("#erase")
    tab.click("#question-yes")
    tab.shows("#locked", "erased")


@at_site
def it_asks_once_whether_the_line_is_metered(desk: Visitor) -> None:
    tab = desk.tab
    erase(tab)
    desk.visit(f"{desk.origin}/{linked(desk, 'note.md', b'# Quay 4')}")
    tab.shows("#welcome", ASKS)
    assert tab.text("#connection") == "Not connected" and not tab.value(STORED)
    for choice in ("#metered", "#unmetered"):
        tab.shows(choice, "MB an hour")
    tab.shows("#trust-line", "could alter it")
    tab.check_fit()
    tab.check_accessibility()
    tab.resize(*NARROW)
    tab.click("#metered")
    tab.shows("#lane", "pocket")
    assert not tab.sees("#welcome")
    open_held(tab)
    articles.reads(tab, "h1", "Quay 4")
    tab.resize(*WIDE)
    desk.visit(desk.origin)
    tab.shows("#connection", "Connected")
    assert tab.text("#lane") == "pocket" and not tab.sees("#welcome")
    desk.await_all_parts()


def paste_bridges(desk: Desk) -> None:
    tab, lines = desk.tab, (desk.net.dir / "bridges.txt").read_text()
    tab.click("#bridges summary")
    tab.click("#use-bridges")
    tab.shows("#bridges-error", "no bridge's line")
    tab.fill("#bridge-lines", lines[:60])
    tab.click("#use-bridges")
    tab.shows("#bridges-error", "cut short")
    tab.fill("#bridge-lines", f"> Here: {lines[:70]}\n> {lines[70:]}")
    tab.click("#use-bridges")
    tab.shows("#bridges-saved", "3 bridges")


def the_local_page_takes_bridges_for_the_next_start(desk: Desk) -> None:
    paste_bridges(desk)
    assert desk.tab.sees("#bridges-later") and not desk.tab.sees("#bridged")
    desk.tab.check_accessibility()
    desk.reopen("reader")
    desk.tab.shows("#bridged")
    desk.tab.click("#bridges summary")
    desk.tab.click("#no-bridges")
    desk.tab.click("#question-yes")
    desk.tab.shows("#bridges-saved", "No bridge")
    desk.reopen("reader")
    assert not desk.call("state")["bridged"]


@at_site
def pasted_bridges_are_used_at_once_and_remembered(desk: Visitor) -> None:
    stories.Feed(desk, "Harbour Post").follow()
    paste_bridges(desk)
    desk.tab.shows("#bridged")
    assert desk.call("state")["feeds"]["count"] == 1
    desk.tidy()
    desk.tab.shows("#bridged")
    desk.look_up(desk.publish(desk.write("far.md", b"# From afar")))
    articles.reads(desk.tab, "h1", "From afar")


@at_site
def bridges_reach_a_tab_that_was_open_before(desk: Visitor) -> None:
    """The second tab finds no answer, so it has not started when it is given them."""
    erase(desk.tab)
    desk.tidy()
    assert not desk.call("state")["bridged"] and desk.tab.value(CLEARED)
    with second_tab(desk) as tab:
        tab.shows("#welcome", ASKS)
        paste_bridges(desk)
    desk.tab.shows("#bridged")
    desk.await_all_parts()


@at_site
def an_older_tab_brings_back_no_replaced_bridge(desk: Visitor) -> None:
    use_bridge(desk, 0)
    with second_tab(desk):
        newer = use_bridge(desk, 1)
    desk.choose("reader", starts_fast=False)
    assert desk.tab.value(STORED)[SETTINGS]["bridges"] == newer
    desk.tidy()


@at_site
def erasing_stops_the_other_tabs(desk: Visitor) -> None:
    with second_tab(desk) as tab:
        tab.shows("#connection", "Connected")
        erase(tab)
    desk.tab.shows("#locked", "erased in another tab")
    assert not desk.tab.value(STORED)
    desk.tidy()


@at_site
def bridges_outlast_cleared_storage_in_a_tab_that_runs(desk: Visitor) -> None:
    assert desk.tab.value(CLEARED)
    line = use_bridge(desk, 2)
    assert desk.tab.value(STORED)[SETTINGS]["bridges"] == line
    assert desk.tab.value(CLEARED)
    desk.choose("desk", starts_fast=True)
    desk.tidy()
    assert desk.call("state")["bridged"]


@at_site
def after_bridges_that_could_not_be_stored_it_asks_again(desk: Visitor) -> None:
    erase(desk.tab)
    desk.tidy()
    desk.tab.value(FULL_DISK)
    use_bridge(desk, 0)
    desk.tab.shows("#unstored", "could not store your bridges")
    desk.tab.shows("#bridged")
    desk.visit(desk.origin)
    desk.tab.shows("#welcome", ASKS)
    assert desk.tab.text("#connection") == "Not connected"
    desk.tidy()


def stays_offline_once_cut_off(desk: Visitor) -> None:
    guards = range(0, desk.net.size, 3)
    desk.net.fault("kill", guards)
    desk.net.fault("restart", guards)
    desk.net.client("reader").run("client", "stop")
    time.sleep(REDIAL_S)
    assert "Connected" not in desk.tab.text("#connection")


@at_site
def a_tab_that_has_not_heard_of_new_bridges_dials_no_guard(desk: Visitor) -> None:
    """As when it thaws: its links are gone, and the other tab's message has yet to come."""
    desk.tab.value(STORE_BRIDGES % "'another tab has set these'")
    stays_offline_once_cut_off(desk)
    desk.tab.value(STORE_BRIDGES % "''")
    desk.tab.shows("#connection", "Connected")


@at_site
def nor_does_one_whose_page_is_late_with_the_news(desk: Visitor) -> None:
    """The storage has no bridges, and the client thaws before the page does."""
    script = b"<script>Object.defineProperty(BroadcastChannel.prototype, 'onmessage', {set() {}})</script>"
    page = (desk.site.folder / "index.html").read_bytes()
    desk.site.once["/late"] = page.replace(b"<head>", b"<head>" + script, 1)
    desk.visit(desk.origin + "/late")
    answer_if_asked(desk.tab)
    desk.tab.shows("#connection", "Connected")
    desk.tab.value("new BroadcastChannel('bridges').postMessage({bridges: 'these'})")
    stays_offline_once_cut_off(desk)
    desk.tidy()


@at_site
def it_asks_again_on_a_cellular_line(desk: Visitor) -> None:
    script = b"<script>Object.defineProperty(navigator, 'connection', {value: {type: 'cellular'}})</script>"
    page = (desk.site.folder / "index.html").read_bytes()
    for is_first in (True, False):
        path = f"/cellular{is_first}"
        desk.site.once[path] = page.replace(b"<head>", b"<head>" + script, 1)
        desk.visit(desk.origin + path)
        if is_first:
            desk.tab.shows("#welcome", ASKS)
            desk.tab.click("#unmetered")
            wait_for(lambda: desk.tab.value(STORED)[SETTINGS]["lookedMetered"])
        desk.tab.shows("#connection", "Connected")
    desk.await_all_parts()


@at_site
def erasing_leaves_no_bridge_in_chromiums_files(desk: Visitor) -> None:
    if desk.tab.driver.name != "chrome":
        return
    line = use_bridge(desk, 2)
    # A compressed file would still have some of these pieces.
    pieces = "\n".join(line[at : at + 12] for at in range(20, len(line) - 12, 6))
    assert is_in_profile(desk, pieces)
    erase(desk.tab)
    wait_for(lambda: not is_in_profile(desk, pieces), "the bridge has left the disk")
    desk.tidy()


@at_site
def bridges_that_version_0_6_stored_are_used(desk: Visitor) -> None:
    line = (desk.net.dir / "bridges.txt").read_text().split()[0]
    erase(desk.tab)
    desk.tab.value(STORE_BRIDGES.replace("factory.open", "indexedDB.open") % repr(line))
    desk.tidy()
    assert desk.call("state")["bridged"]
    for_0_6 = STORED.replace("factory.open", "indexedDB.open")
    assert desk.tab.value(for_0_6)[SETTINGS]["bridges"]
    erase(desk.tab)
    assert not desk.tab.value(for_0_6)
    desk.tidy()
    assert not desk.call("state")["bridged"]


@at_site
def after_refused_bridges_it_asks_again(desk: Visitor) -> None:
    with network(12, "--capacity", "12MiB", "--bridges", 1) as other:
        foreign = (other.dir / "bridges.txt").read_text()
    desk.tab.click("#bridges summary")
    desk.tab.fill("#bridge-lines", foreign)
    desk.tab.click("#use-bridges")
    desk.tab.shows("#bridges-error", "of these bridges leads")
    desk.visit(desk.origin)
    desk.tab.shows("#welcome", ASKS)
    desk.tidy()


@at_site
def a_tab_takes_anothers_bridges_without_the_storage(desk: Visitor) -> None:
    assert not desk.call("state")["bridged"]
    with second_tab(desk) as tab:
        tab.shows("#connection", "Connected")
        tab.value(FULL_DISK)
        use_bridge(desk, 0)
    desk.tab.shows("#bridged")
    desk.tidy()


@at_site
def known_bug_b1342_firefox_comes_back_late_to_its_one_bridge(desk: Visitor) -> None:
    if desk.tab.driver.name != "firefox":
        return
    line = base64.b32decode(use_bridge(desk, 0).split(":")[1], casefold=True)
    address = re.findall(rb"ws://[!-~]+", line)[-1].decode()
    dial = f"new Promise((end) => (new WebSocket({address!r}).onclose = () => end(1)))"
    run("testnet", "fault", "--dir", desk.net.dir, "--bridges", "kill", 0)
    # As the client's own dials do in a long outage, this runs up the browser's delay.
    waited = 0.0
    while waited < 30:
        start = time.monotonic()
        desk.tab.value(dial)
        waited = time.monotonic() - start
    run("testnet", "fault", "--dir", desk.net.dir, "--bridges", "restart", 0)
    back = time.monotonic()
    desk.tab.shows("#connection", "Connected")
    assert time.monotonic() - back > 16, "B1342 may be fixed"


@at_site
def known_bug_b712_a_window_that_keeps_nothing_draws_new_guards(desk: Visitor) -> None:
    def secrets() -> list[list[int]]:
        """The record of the guards begins with the secret that ranks them."""
        kept = desk.tab.value(STORED).items()
        return [it[:32] for name, it in kept if name.endswith(" guards")]

    wait_for(secrets, "it has guards")
    first = secrets()
    erase(desk.tab)
    desk.visit(desk.origin)
    answer_if_asked(desk.tab)
    wait_for(secrets, "it has guards again")
    assert secrets() != first, "B712 may be fixed"
    desk.tidy()


SUITES = [
    Suite(
        "reader",
        [known_bug_b1342_firefox_comes_back_late_to_its_one_bridge],
        is_slow=True,
        has_own_network=True,
        is_at_site=True,
    ),
    Suite(
        "desk",
        [
            after_refused_bridges_it_asks_again,
            a_tab_that_has_not_heard_of_new_bridges_dials_no_guard,
            nor_does_one_whose_page_is_late_with_the_news,
        ],
        has_own_network=True,
        is_at_site=True,
    ),
    Suite(
        "desk",
        [
            erasing_leaves_no_bridge_in_chromiums_files,
            bridges_that_version_0_6_stored_are_used,
            a_tab_takes_anothers_bridges_without_the_storage,
            pasted_bridges_are_used_at_once_and_remembered,
            an_older_tab_brings_back_no_replaced_bridge,
            erasing_stops_the_other_tabs,
            known_bug_b712_a_window_that_keeps_nothing_draws_new_guards,
            bridges_outlast_cleared_storage_in_a_tab_that_runs,
            bridges_reach_a_tab_that_was_open_before,
            after_bridges_that_could_not_be_stored_it_asks_again,
            it_asks_again_on_a_cellular_line,
            it_asks_once_whether_the_line_is_metered,
        ],
        starts_fast=True,
        is_at_site=True,
    ),
    Suite("reader", [the_local_page_takes_bridges_for_the_next_start]),
]
