"""Folders and zips, links to one file, and the way back."""

from __future__ import annotations

import io
import os
import zipfile
from collections.abc import Mapping

from selenium.webdriver.common.keys import Keys

from .articles import click, inside, reads
from .browser import Tab, query, wait_for
from .desk import Desk, Suite
from .samples import page_saying, pdf, png

FILES = "#files .name"


def zipped(files: Mapping[str, bytes]) -> bytes:
    with zipfile.ZipFile(out := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return out.getvalue()


def press(tab: Tab, *labels: str) -> None:
    for label in labels:
        tab.click(f"#item [aria-label={label!r}]")


def lists(tab: Tab, *names: str) -> None:
    wait_for(lambda: tab.texts(FILES) == list(names), f"the list is {names}")


def copied_link(tab: Tab) -> str:
    tab.click("#viewer [aria-label^='Copy link']")
    tab.shows("#toast", "whole publication")
    tab.click("#stories-tab")
    tab.click("#address")
    tab.value(f"void ({query('#address')}.oninput = null)")
    tab.control("v")
    tab.until(f"{query('#address')}.value")
    return str(tab.value(f"{query('#address')}.value"))


def back_and_forward_walk_through_folders_and_zips(desk: Desk) -> None:
    tab, memo = desk.tab, "<b>memo (1).txt"
    inner = zipped({memo: b"Pay on Friday.", "deed.pdf": pdf([page_saying("Deed")])})
    # The lane would need five minutes for all of it.
    outer = zipped({"film.bin": os.urandom(10_000_000), "march/inner.zip": inner})
    desk.write("leak/mail/2024.zip", outer)
    desk.write("leak/mail/evil.zip", zipped({"../escape": b""}))
    desk.look_up(desk.publish(desk.write("leak/a.txt", b"first").parent))
    lists(tab, "mail", "a.txt")
    press(tab, "Open mail", "Open 2024.zip", "Open march", "Open inner.zip")
    press(tab, "Read deed.pdf")
    tab.shows("#viewer", "Page 1 of 1")
    press(tab, f"Read {memo}")
    tab.shows("#viewer pre", "Friday")
    assert tab.texts("#way li") == ["leak", "mail", "2024.zip", "march", "inner.zip"]
    tab.check_fit()
    tab.check_accessibility()

    tab.driver.back()
    tab.until(f"{query('#viewer')}.hidden")
    tab.driver.back()
    lists(tab, "inner.zip")
    assert tab.has_focus("[aria-label='Open inner.zip']")
    tab.value("history.go(-4)")
    tab.until(f"{query('#item')}.hidden")
    tab.value("history.go(6)")
    tab.shows("#viewer pre", "Friday")
    assert tab.value("location.href + JSON.stringify(history.state)").endswith(
        '/{"depth":6}'
    )

    link = copied_link(tab)
    desk.tidy()
    desk.look_up(f"> Look: {link[:240]}\n> {link[240:]}.")
    tab.shows("#viewer pre", "Friday")
    lists(tab, memo, "deed.pdf")
    desk.save("#viewer [aria-label^=Save]")
    assert [it.read_bytes() for it in desk.downloads.iterdir()] == [b"Pay on Friday."]
    tab.click("#way li:nth-child(2) button")
    press(tab, "Open evil.zip")
    tab.shows("#listing-error", "leads outside")
    tab.press(Keys.ESCAPE)
    lists(tab, "2024.zip", "evil.zip")


def an_article_in_a_large_folder_fetches_nothing_unasked(desk: Desk) -> None:
    tab = desk.tab
    for number in range(2100):
        desk.write(f"site/notes/{number}.txt", b"note %d" % number)
    desk.write("site/chart.png", png(300, 200))
    source = b"# Front\n![](chart.png) [one](notes/7.txt) [all](notes) [none](gone.txt)"
    desk.look_up(desk.publish(desk.write("site/index.md", source).parent))
    tab.click(".article button")
    tab.until(f"{inside('img')}[0]?.naturalWidth == 300")
    click(tab, "[shelf=link]", "none")
    tab.shows("#item-error", "gone.txt")
    click(tab, "[shelf=link]", "all")
    tab.shows("#matches", "2,100 items, showing 100")
    tab.click("#more")
    tab.shows("#matches", "showing 200")
    tab.fill("#filter", "2099")
    tab.click("#search-names")
    lists(tab, "2099.txt")


def a_link_wins_over_the_folders_article(desk: Desk) -> None:
    desk.write("both/a.zip", zipped({"memo.txt": b"Linked.", "b": os.urandom(200_000)}))
    key = desk.publish(desk.write("both/index.md", b"# Front").parent)
    desk.look_up(f"{key}?path=(a.zip/memo.txt)")
    desk.tab.shows("#viewer pre", "Linked.")
    desk.tab.driver.back()
    reads(desk.tab, "h1", "Front")


def a_pdf_reads_right_wherever_its_pieces_begin(desk: Desk) -> None:
    tab = desk.tab
    desk.write("odd/a.bin", os.urandom(12_345))
    # A file of over 512 KiB starts a piece of its own.
    pages = [page_saying(f"Sheet {it}", 30_000) for it in range(1, 12)]
    desk.look_up(desk.publish(desk.write("odd/b.pdf", pdf(pages)).parent))
    press(tab, "Read b.pdf")
    for number in range(1, 6):
        tab.until(f"{query('#viewer .text')}?.textContent == 'Sheet {number}'")
        tab.press("n")


SUITES = [
    Suite(
        "reader",
        [
            back_and_forward_walk_through_folders_and_zips,
            a_link_wins_over_the_folders_article,
            a_pdf_reads_right_wherever_its_pieces_begin,
            an_article_in_a_large_folder_fetches_nothing_unasked,
        ],
    )
]
