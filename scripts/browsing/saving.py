"""Saving, resuming and cancelling. The lane is slow, so that no save ends before its test is ready."""

from __future__ import annotations

import os
import re
import time
from pathlib import Path

from .browser import every, query, wait_for
from .desk import BROWSERS, MEGABYTE, NEWEST, Desk, Suite

RATE = 32 * 1024


def hidden(folder: Path) -> list[Path]:
    return list(folder.glob(".*"))


def pause(desk: Desk) -> int:
    desk.steer("Pause")
    desk.tab.shows(NEWEST, "Paused")
    return desk.progress()


def moved(desk: Desk) -> int:
    """The bytes that the newest transfer's last run took from the network."""
    return int(desk.call("state")["transfers"][-1]["moved"])


def a_second_click_does_nothing_and_cancelling_asks(desk: Desk) -> None:
    tab = desk.tab
    for name in "abcdefghijkl":
        desk.write(f"bundle/{name}.bin", os.urandom(4 * MEGABYTE if name < "c" else 9))
    desk.look_up(desk.publish(desk.files / "bundle"))
    for name in "abc":
        tab.double_click(f"[aria-label='Save {name}.bin']")
        tab.shows(NEWEST, f"{name}.bin")
    tab.shows(NEWEST, "Verified and saved")
    tab.double_click(f"{NEWEST} [aria-label^=Clear]")
    tab.shows(NEWEST, "b.bin")
    assert not tab.sees("#question") and tab.text("#transfers").count("Fetching") == 2

    tab.double_click(f"{NEWEST} [aria-label^=Cancel]")
    tab.shows("#question", "b.bin")
    tab.check_accessibility()
    tab.click("#question-no")
    assert len(tab.texts("#transfers > li")) == 2
    for left in ("a.bin", None):
        desk.steer("Cancel")
        tab.double_click("#question-yes")
        if left:
            tab.shows(NEWEST, left)
            assert not tab.sees("#question")
    wait_for(lambda: os.listdir(desk.downloads) == ["c.bin"])


def a_save_resumes_with_a_true_time_left(desk: Desk) -> None:
    original = desk.write("large.bin", os.urandom(4 * MEGABYTE))
    key = desk.publish(original)
    desk.look_up(key)
    desk.save_in(chosen := desk.subfolder("Stick"))
    desk.start()
    desk.reach(250_000)
    paused_at = pause(desk)
    time.sleep(1)
    assert desk.progress() == paused_at and not (chosen / "large.bin").exists()
    first, chosen = chosen, desk.subfolder("Other Stick")
    desk.save_in(chosen)
    desk.tab.click("#save")
    desk.tab.shows(NEWEST, "Other Stick")
    desk.reach(paused_at + 1)
    resumed = desk.call("state")["transfers"][-1]
    assert resumed["done"] - resumed["moved"] >= paused_at and not hidden(first)

    desk.reopen("reader")
    desk.tab.shows("#unfinished", "Stick")
    desk.look_up(key)
    assert "Stick" in desk.tab.text("#save-folder")
    desk.start()
    desk.tab.shows(NEWEST, "left")
    detail, done = desk.tab.value(
        f"[{query(f'{NEWEST} .detail')}.innerText, {query(f'{NEWEST} progress')}.value]"
    )
    # A busy machine can make the estimate long, but the lane's rate bounds it below.
    left = re.search(r"(\d+) (second|minute|hour)s? left", detail)
    assert left, detail
    seconds = int(left[1]) * {"second": 1, "minute": 60, "hour": 3600}[left[2]]
    assert seconds > 0.5 * (4 * MEGABYTE - done) / RATE, detail

    desk.reopen("newsroom")
    desk.look_up(key)
    desk.start()
    desk.tab.go(desk.tab.value("location.origin"))
    desk.tab.shows(NEWEST, "Verified and saved")
    assert moved(desk) <= 4 * MEGABYTE - paused_at
    assert (chosen / "large.bin").read_bytes() == original.read_bytes()
    assert not hidden(chosen) and not desk.tab.sees("#unfinished")


def files_of_one_name_resume_in_any_order_or_are_removed(desk: Desk) -> None:
    tab = desk.tab
    contents = [os.urandom(size * MEGABYTE) for size in (2, 2, 3)]
    keys = [desk.publish(desk.write("scan.bin", it)) for it in contents]
    desk.look_up(keys[0])
    desk.save_in(folder := desk.subfolder("Scans"))
    kept = []
    for key in keys:
        desk.look_up(key)
        desk.start()
        desk.reach(1)
        kept.append(pause(desk))

    desk.reopen("reader")
    for index, name in [(1, "scan.bin"), (0, "scan (2).bin")]:
        desk.look_up(keys[index])
        desk.start()
        desk.reach(kept[index] + 1)
        # The page gets shorter when the save leaves this list, which moves the button.
        tab.until(f"{every('#unfinished li')}.length == {index + 1}")
        pause(desk)
        assert moved(desk) <= desk.progress() - kept[index] and name in tab.text(NEWEST)
        desk.steer("Cancel")
        tab.click("#question-yes")
        wait_for(lambda: not tab.sees("#transfers"))
        if index == 1:
            (folder / "scan.bin").touch()
    wait_for(lambda: len(tab.texts("#unfinished li")) == 1)
    tab.check_fit()
    tab.check_accessibility()
    tab.click("#unfinished button")
    tab.click("#question-yes")
    wait_for(lambda: not hidden(folder) and not tab.sees("#unfinished"))


def a_failed_save_tries_again_in_the_new_folder(desk: Desk) -> None:
    desk.look_up(desk.publish(desk.write("note.txt", b"note")))
    for label in ("Try again", "Save elsewhere"):
        desk.save_in(gone := desk.subfolder("Unplugged"))
        gone.rmdir()
        desk.start()
        desk.tab.shows(NEWEST, "no file was saved")
        desk.tab.check_fit()
        roomy = desk.subfolder(label)
        if label == "Try again":
            desk.save_in(roomy)
            desk.steer(label)
        else:
            desk.pick(f"{NEWEST} [aria-label^={label!r}]", roomy)
        desk.tab.shows(NEWEST, "Verified and saved")
        assert (roomy / "note.txt").read_bytes() == b"note"
    desk.save()
    assert (roomy / "note (2).txt").read_bytes() == b"note"


def a_long_save_is_offered_the_field_lane_with_its_cost(desk: Desk) -> None:
    tab = desk.tab
    desk.look_up(desk.publish(desk.write("short.bin", os.urandom(1000))))
    assert not tab.sees("#item-field")
    desk.look_up(desk.publish(desk.write("long.bin", os.urandom(9 * MEGABYTE))))
    tab.shows("#item-field", "one hour")
    assert "four hours" not in tab.text("#item-field")
    # WebKitGTK's window cannot be as narrow as a phone.
    if tab.driver.name != "MiniBrowser":
        tab.check_fit()
    desk.start()
    tab.click("#transfers-field button")
    tab.shows("#question", "GB of data")
    tab.shows("#question", "watches your connection")
    tab.click("#question-no")
    assert not desk.call("state")["field"]["held"]
    tab.click("#item-field button")
    tab.click("#question-yes")
    tab.shows("#field-held", "The faster lane")
    assert not tab.sees("#item-field") and not tab.sees("#transfers-field")
    held = desk.call("state")["field"]["held"]
    assert 3000 < held["endsIn"] - held["beginsIn"] <= 3601, held
    # The network's next mark may come at any moment, and from then on it cannot be given up.
    tab.value(f"{query('#cancel-field')}.click()")
    tab.until(
        f"{query('#field-held')}.hidden || /has begun/.test({query('#field-error')}.innerText)"
    )
    desk.steer("Cancel")
    tab.click("#question-yes")
    wait_for(lambda: not tab.sees("#transfers"))


SUITES = [
    Suite("pocket", [a_long_save_is_offered_the_field_lane_with_its_cost]),
    Suite(
        "pocket",
        [a_long_save_is_offered_the_field_lane_with_its_cost],
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite(
        "reader",
        [
            a_second_click_does_nothing_and_cancelling_asks,
            a_failed_save_tries_again_in_the_new_folder,
            files_of_one_name_resume_in_any_order_or_are_removed,
            a_save_resumes_with_a_true_time_left,
        ],
    ),
]
