"""The connection drops, the client stops, or another program takes its place."""

from __future__ import annotations

import base64
import os
from pathlib import Path
from unittest.mock import patch

from testnet import CommandError, run

from .browser import Tab, query, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite


def an_outage_shows_as_errors_that_can_be_retried(desk: Desk) -> None:
    tab, original = desk.tab, desk.write("video.bin", os.urandom(3 * MEGABYTE))
    for _ in range(1500):
        desk.write(f"many/{base64.urlsafe_b64encode(os.urandom(180)).decode()}", b"")
    video, folder = desk.publish(original), desk.publish(desk.files / "many")
    # The client has the head of what it has opened, and needs no network for that.
    unopened = desk.publish(desk.write("unopened.txt", b"unopened"))
    desk.look_up(video)
    desk.start()
    desk.reach(1)
    desk.look_up(folder)
    with desk.cut_off():
        tab.shows("#matches", "Fetching")
        tab.shows("#connection", "Offline")
        other = Tab(tab.driver, desk.link())
        other.paste("#key", unopened)
        other.click("#stop-looking")
        assert other.text("#looking") == "" and other.has_focus("#key")
        other.click("#look-up")
        other.shows("#fetch-error", "60 s")
        assert "offline" in other.text("#fetch-error").lower()
        tab.activate()
        tab.shows("#listing-error", "60 s")
        assert "offline" in tab.text("#listing-error").lower()
        tab.shows(NEWEST, "goes on by itself")
        assert "60 s" in tab.text(NEWEST)
        reached = desk.progress()
        assert "Fetching" not in tab.text("main")

    tab.shows("#connection", "Connected")
    other.activate()
    other.paste("#key", desk.publish(desk.write("good.txt", b"good")))
    other.shows("#item-name", "good.txt")
    tab.activate()
    tab.click("#list-again")
    tab.shows("#matches", "1,500 items")
    desk.reach(reached + 1)
    desk.reopen("desk")
    desk.look_up(video)
    desk.save()
    assert (desk.downloads / "video.bin").read_bytes() == original.read_bytes()


def a_link_works_once_and_keys_are_kept_nowhere(desk: Desk) -> None:
    tab = desk.tab
    desk.look_up(desk.publish(desk.write("memo.txt", b"memo")))
    urls = tab.value("performance.getEntriesByType('resource').map((it) => it.name)")
    assert urls and all(it.startswith(f"{desk.origin}/") for it in urls)
    stored = (
        "JSON.stringify([localStorage, sessionStorage, document.cookie, location.href])"
    )
    assert desk.keys[0][20:60] not in f"{urls} {tab.value(stored)}".lower()
    for link in (desk.first_link, desk.origin):
        Tab(tab.driver, link).shows("#locked", "lanternshelf open")
        tab.driver.close()
        tab.activate()
    # To this tab, the client now looks like another program on its port.
    other = Tab(tab.driver, desk.link())
    other.shows("#connection", "Connected")
    other.value("sessionStorage.setItem('countersign', 'another')")
    other.shows("#locked", "has stopped")
    tab.driver.close()
    tab.activate()


def a_file_edited_while_it_goes_up_can_be_reviewed_again(desk: Desk) -> None:
    path = desk.write("growing.bin", os.urandom(1000))
    desk.review(path)
    with desk.cut_off():
        desk.start("#confirm")
        path.write_bytes(b"redacted")
    desk.tab.shows(NEWEST, "there is no key")
    desk.steer("Review again")
    desk.tab.shows("#summary", "8 bytes")


def a_click_lands_although_a_warning_moves_its_target(desk: Desk) -> None:
    tab, aim = desk.tab, desk.tab.aim
    before = aim("#publish-tab")
    with desk.cut_off():
        wait_for(lambda: abs(aim("#publish-tab")[1] - before[1]) > 25, "it has moved")
        points = iter([before])
        with patch.object(tab, "aim", lambda it: next(points, None) or aim(it)):
            tab.click("#publish-tab")
        tab.shows("#choose")


def stopping_asks_and_loses_no_key(desk: Desk) -> None:
    tab = desk.tab
    desk.review(desk.write("late.txt", b"the last word"))
    with desk.cut_off():
        desk.start("#confirm")
        tab.click("#stop")
        tab.shows("#question", "1 unfinished transfer")
    tab.shows(f"{NEWEST} code")
    tab.click("#question-yes")
    tab.shows("#transfers-error", "still running")
    key = tab.text(f"{NEWEST} code")
    desk.keys.append(key)

    desk.look_up(desk.publish(desk.write("film.bin", os.urandom(9 * MEGABYTE))))
    tab.click("#download")
    wait_for(lambda: desk.call("state")["browserDownloads"] == 1)
    with desk.cut_off():
        desk.review(desk.write("slow.bin", os.urandom(MEGABYTE)))
        desk.start("#confirm")
        tab.click("#stop")
        tab.shows("#question", "1 download")
        assert "choose the same file again" in tab.text("#question")
        tab.click("#question-yes")
        tab.shows("#locked", "has stopped")
        wait_for(lambda: not is_running(desk))
    assert tab.text("#connection") == "Not connected"
    assert tab.texts("code") == [key] and not tab.value(f"Boolean({query('#key')})")
    tab.check_accessibility()
    run("fetch", "--home", desk.publisher, "--output", desk.files / "late", stdin=key)
    assert (desk.files / "late").read_bytes() == b"the last word"


def is_running(desk: Desk) -> bool:
    try:
        return bool(run("client", "status", "--home", desk.home, "--json"))
    except CommandError:
        return False


def no_key_is_left_in(folders: list[Path], keys: list[str]) -> None:
    pieces = [key[20:60].encode(it) for key in keys for it in ("ascii", "utf-16-le")]
    for folder in folders:
        for path in filter(Path.is_file, folder.rglob("*")):
            content = path.read_bytes().lower()
            assert not any(piece in content for piece in pieces), f"a key is in {path}"


SUITES = [
    Suite("reader", [an_outage_shows_as_errors_that_can_be_retried], can_be_cut=True),
    Suite(
        "desk",
        [
            a_link_works_once_and_keys_are_kept_nowhere,
            a_file_edited_while_it_goes_up_can_be_reviewed_again,
            a_click_lands_although_a_warning_moves_its_target,
            stopping_asks_and_loses_no_key,
        ],
        can_be_cut=True,
    ),
]
