"""Publishing."""

from __future__ import annotations

import hashlib
import os

from testnet import run

from .browser import every, query
from .desk import NEWEST, Desk, Suite
from .samples import page_saying, pdf


def a_summary_shows_every_detail_and_file_then_a_key(desk: Desk) -> None:
    tab = desk.tab
    for number in range(230):
        report = pdf([page_saying("Text")], author=f"Source {number}")
        desk.write(f"leak/report {number}.pdf", report)
    desk.write("leak/table.unknown", os.urandom(99))
    desk.write("leak/call Ann", b"")
    desk.write("leak/.notes", b"private")
    desk.review(desk.files / "leak")
    summary = tab.text("#summary")
    for words in ("230 in 230 files", "cannot be undone", ".notes", "table.unknown"):
        assert words in summary, words
    tab.click("#summary .reveals summary")
    tab.click("#summary .reveals button")
    assert len(set(tab.texts("#summary .reveals li"))) == 230
    assert "232 files" in summary and "Files and folders: 232" in summary
    tab.check_fit()
    tab.check_accessibility()
    key = desk.confirm()
    tab.until(f"{query(f'{NEWEST} svg path')}?.getAttribute('d').length > 1000")
    run("fetch", "--home", desk.publisher, "--output", desk.files / "copy", stdin=key)
    assert len(os.listdir(desk.files / "copy")) == 232
    assert (desk.files / "copy/report 229.pdf").read_bytes() == report


def a_photo_goes_out_without_its_position(desk: Desk) -> None:
    tab = desk.tab
    picture = b"\xff\xc0\0\x07frame\xff\xda\0\x02pixels\xff\xd9"
    xmp = b"http://ns.adobe.com/xap/1.0/\0<rdf:RDF><GPSPosition>51 N</GPSPosition></rdf:RDF>"
    photo = b"\xff\xd8\xff\xe1\0" + bytes([len(xmp) + 2]) + xmp + picture
    original = desk.write("IMG_20270109.jpg", photo)
    desk.review(original)
    assert tab.text("#summary").startswith("Files say where they were made")
    assert "From a PDF or another file" in tab.text("#summary")
    tab.click("#clean")
    tab.shows("#summary", hashlib.sha256(photo).hexdigest())
    summary = tab.text("#summary")
    assert "photo.jpg" in summary and "51 N" not in summary and not tab.sees("#clean")
    tab.check_fit()
    tab.check_accessibility()
    key = desk.confirm()
    run("fetch", "--home", desk.publisher, "--output", desk.files / "seen", stdin=key)
    assert (desk.files / "seen").read_bytes() == b"\xff\xd8" + picture
    assert original.read_bytes() == photo


def a_file_edited_after_its_summary_gets_a_new_one(desk: Desk) -> None:
    path = desk.write("draft.pdf", pdf([b""], author="First Name"))
    desk.review(path)
    path.write_bytes(pdf([b""], author="Other Name"))
    desk.tab.click("#confirm")
    desk.tab.shows("#review-notice", "Nothing was sent")
    assert "Other Name" in desk.tab.text("#summary") and not desk.tab.sees("#transfers")
    key = desk.confirm()
    run("fetch", "--home", desk.publisher, "--output", desk.files / "sent", stdin=key)
    assert (desk.files / "sent").read_bytes() == path.read_bytes()


def a_new_edition_leaves_out_what_is_excluded(desk: Desk) -> None:
    tab = desk.tab
    for name in ("memo.txt", "source.txt", "logs/a.log"):
        desk.write(f"edition/{name}", name.encode())
    first = desk.publish(desk.files / "edition")
    desk.review(desk.files / "edition")
    tab.click("#options summary")
    tab.fill("#excludes", "*.log\n source.txt\nsorce")
    assert not tab.sees("#confirm"), "the summary does not follow the options"
    tab.click("#index")
    tab.fill("#base", first)
    tab.click("#review-again")
    for words in ("1 file,", "fits “sorce”", "new edition of “edition”", "not be able"):
        tab.shows("#summary", words)
    tab.check_fit()
    tab.check_accessibility()
    listed = run("list", "--home", desk.publisher, stdin=(key := desk.confirm()))
    assert listed == "-\tlogs/\n8\tmemo.txt\n"
    assert tab.value(f"{query('#base')}.value + {query('#excludes')}.value") == ""
    item = desk.call("open", key=key)["item"]
    assert desk.call("top", item=item)["isIndexed"] is False


def a_folder_holds_a_key_only_where_that_is_allowed(desk: Desk) -> None:
    tab, key = desk.tab, desk.publish(desk.write("sequel/memo.txt", b"one").parent)
    tab.click("#publish-tab")
    desk.pick("#choose", desk.write("sequel/see.txt", key.encode()).parent)
    tab.shows("#publish-error", "see.txt holds a key")
    tab.click("#options summary")
    tab.fill("#allow-keys-in", "see.txt")
    tab.fill("#base", key)
    desk.review(desk.files / "sequel")
    tab.shows("#summary", "Files with keys: 1")
    desk.confirm()


def publishes_of_one_name_can_be_told_apart(desk: Desk) -> None:
    tab = desk.tab
    for size, day in enumerate(("Monday", "Tuesday", "Friday"), 1):
        desk.review(desk.write(f"{day}/scan.pdf", os.urandom(size * 1000)))
        desk.confirm()
        assert all(
            it in tab.text(f"{NEWEST} .origin") for it in (day, f"{size} kB", ":")
        )
    labels = tab.value(f"{every('#transfers button')}.map((it) => it.ariaLabel)")
    assert len(set(labels)) == len(labels)
    for row in (1, 2, 3):
        copy = f"#transfers > li:nth-child({row}) .key button"
        tab.click(copy)
        tab.shows(copy, "Copied")
        assert tab.text("#transfers").count("Copied") == 1
    tab.check_fit()
    tab.check_accessibility()


def a_double_click_in_the_picker_opens_only_the_folder(desk: Desk) -> None:
    tab = desk.tab
    desk.review(desk.write("outer/inner/secret.txt", b"not this").parent.parent)
    tab.click("#back")
    tab.click("#choose")
    tab.until(f"{query('#picker-path')}.value")
    tab.fill("#picker-path", str(desk.files / "outer"))
    tab.click("#picker-go")
    tab.shows("#picker-entries", "inner")
    tab.double_click("#picker-entries button", gap_s=0.35)
    tab.shows("#picker-entries", "secret.txt")
    tab.check_fit()
    tab.check_accessibility()
    assert tab.sees("#picker") and not tab.sees("#review")
    tab.click("#picker-cancel")


def a_reporter_sees_what_is_left_of_the_allowance(desk: Desk) -> None:
    tab, rationed = desk.tab, desk.folder / "reporter.pass"
    tab.click("#publish-tab")
    assert not tab.sees("#allowance")
    grant = ["--allowance", "4MiB", "--output", rationed]
    run("testnet", "pass", "--dir", desk.net.dir, *grant)
    desk.reopen("newsroom", "--pass", rationed)
    tab.click("#publish-tab")
    tab.shows("#allowance", "4.0 MiB of 4.0 MiB is left")
    desk.review(desk.write("tip.txt", b"a tip"))
    assert "0.5 MiB of the allowance, which leaves 3.5 MiB" in tab.text("#summary")
    desk.confirm()
    tab.shows("#allowance", "3.5 MiB of 4.0 MiB is left")
    desk.review(desk.write("film.bin", os.urandom(4_000_000)))
    assert all(it in tab.text("#summary") for it in ("4.0 MiB", "3.5 MiB", "reporter1"))
    tab.click("#check-allowance")
    tab.shows("#toast", "the latest")
    tab.check_fit()
    tab.check_accessibility()


SUITES = [
    Suite(
        "newsroom",
        [
            a_summary_shows_every_detail_and_file_then_a_key,
            a_photo_goes_out_without_its_position,
            a_file_edited_after_its_summary_gets_a_new_one,
            a_new_edition_leaves_out_what_is_excluded,
            a_folder_holds_a_key_only_where_that_is_allowed,
            publishes_of_one_name_can_be_told_apart,
            a_double_click_in_the_picker_opens_only_the_folder,
            a_reporter_sees_what_is_left_of_the_allowance,
        ],
    )
]
