"""Reading PDFs and photos: turning, zooming, searching and selecting."""

from __future__ import annotations

from typing import Any

from selenium.webdriver.common.actions.action_builder import ActionBuilder
from selenium.webdriver.common.keys import Keys

from .browser import NARROW, WIDE, Tab, every, query
from .desk import Desk, Suite
from .samples import page_saying, pdf, png, scanned_page
from .stories import Feed, await_ready, unfollow_all

FRAME, CANVAS = query("#viewer .frame"), query("#viewer canvas")
FOUND = "#viewer .found"


def sheets(count: int, filler_bytes: int = 0) -> list[bytes]:
    return [page_saying(f"Sheet {it}", filler_bytes) for it in range(1, count + 1)]


def read(desk: Desk, content: bytes) -> str:
    """Opens a PDF, and gives its key."""
    key = desk.publish(desk.write("filing.pdf", content))
    desk.look_up(key)
    at_page(desk.tab, 1)
    return key


def at_page(tab: Tab, number: int) -> None:
    tab.until(
        f"{query('#viewer .place')}?.textContent.startsWith('{number} of') && !{query('.pdf')}.ariaBusy"
    )


def box(tab: Tab, selector: str) -> dict[str, float]:
    return dict(tab.value(f"{query(selector)}.getBoundingClientRect().toJSON()"))


def find(tab: Tab, words: str, answer: str) -> None:
    tab.fill("#viewer .find input", words)
    tab.press(Keys.ENTER)
    tab.shows(FOUND, answer)


def a_pdf_turns_by_keyboard_and_from_its_foot(desk: Desk) -> None:
    tab = desk.tab
    read(desk, pdf(sheets(6), page="/MediaBox[0 -900 595 420]"))
    for key, page in [
        (Keys.ARROW_RIGHT, 2),
        ("n", 3),
        (Keys.END, 6),
        (Keys.ARROW_RIGHT + Keys.ARROW_LEFT, 5),
        ("p", 4),
        (Keys.HOME, 1),
    ]:
        tab.press(key)
        at_page(tab, page)
    # In a field the same keys only type.
    tab.press("/", "n+", Keys.HOME)
    assert tab.value("document.activeElement.value") == "n+"
    assert tab.text("#viewer output") == "100%"

    tab.resize(*NARROW)
    tab.click("#viewer .foot .next")
    at_page(tab, 2)
    assert 0 <= box(tab, "#viewer .frame")["top"] < NARROW[1] / 2
    tab.press(Keys.ARROW_RIGHT)
    at_page(tab, 3)
    tab.check_fit()
    tab.check_accessibility()


def a_pdf_reopens_at_its_page_until_the_client_stops(desk: Desk) -> None:
    tab = desk.tab
    for name in ("a", "b"):
        desk.write(f"case/{name}.pdf", pdf(sheets(5)))
    key = desk.publish(desk.files / "case")

    def open_at(name: str, page: int) -> None:
        desk.look_up(key)
        tab.click(f"[aria-label='Read {name}.pdf']")
        at_page(tab, page)

    open_at("a", 1)
    tab.press(Keys.END)
    at_page(tab, 5)
    open_at("b", 1)
    desk.tidy()
    open_at("a", 5)
    assert tab.value("Object.keys(localStorage)") == []
    assert tab.value("Object.keys(sessionStorage).sort()") == ["countersign", "token"]
    desk.reopen("desk")
    open_at("a", 1)


def a_pdf_is_searched_only_where_it_has_arrived(desk: Desk) -> None:
    tab, pages = desk.tab, sheets(40, 20_000)
    lines = "BT /F 24 Tf 30 TL 60 300 Td (Se\\361or M\\374ller paid the har-) ' (bour master) ' ET\n"
    for index in (0, 20):
        pages[index] += lines.encode()
    read(desk, pdf(pages))
    find(tab, "MULLER paid", "Match 1 of 1, on page 1. Searched only what has arrived")
    assert tab.texts(".words .current") == ["Müller ", "paid "]
    find(tab, "Sheet 21", "No match. Searched only")

    tab.click("#viewer .number")
    tab.control("a")
    tab.press("21", Keys.ENTER)
    at_page(tab, 21)
    find(tab, "harbour master", "Match 2 of 2, on page 21")
    tab.press(Keys.ENTER)
    at_page(tab, 1)
    assert tab.texts(".words .current") == ["har-", "bour ", "master"]
    tab.click("#viewer .find-previous")
    at_page(tab, 21)
    tab.check_fit()
    tab.check_accessibility()
    find(tab, "Sheet 33", "No match. Searched only")
    tab.click("#viewer .find-all")
    at_page(tab, 33)
    assert tab.text(FOUND) == "Match 1 of 1, on page 33."

    # A small file arrives whole with its first page.
    read(desk, pdf([*sheets(30), b""]))
    find(tab, "sheet 27", "Match 1 of 1, on page 27. 1 page has no text to search.")
    at_page(tab, 27)


def a_pdf_is_searched_as_its_folder_is(desk: Desk) -> None:
    lines = [
        "(Paid to Khodor-) Tj 0 -300 Td (1) Tj",
        "(kovsky and Viktor) Tj 0 -300 Td (2) Tj",
        "(Orlov. The minister) Tj /F 14 Tf 9 Ts (7) Tj /F 24 Tf 0 Ts ( took money) Tj",
    ]
    pages = [f"BT /F 24 Tf 60 340 Td {it} ET".encode() for it in lines]
    read(desk, pdf(pages))
    for words, page in [
        ("Khodorkovsky", 2),
        ("minister took money", 3),
        ("Paid to", 1),
        ("Viktor Orlov", 3),
    ]:
        find(desk.tab, words, f"Match 1 of 1, on page {page}.")
        at_page(desk.tab, page)
    find(desk.tab, "Berg", "No match.")
    assert desk.tab.text(FOUND) == "No match."
    read(desk, pdf([page_saying("DOC-000123") + scanned_page(600, 400)]))
    find(desk.tab, "Berg", "No match. 1 page may have text that cannot be searched")


def a_story_that_is_ready_is_searched_whole(desk: Desk) -> None:
    feed = Feed(desk, "Court Watch")
    key = desk.publish(desk.write("ruling.pdf", pdf(sheets(12, 20_000))))
    feed.command("post", "--title", "The ruling", stdin=key)
    feed.follow()
    await_ready(desk, 1)
    desk.look_up(key)
    at_page(desk.tab, 1)
    find(desk.tab, "Sheet 7", "Match 1 of 1, on page 7.")
    assert "arrived" not in desk.tab.text(FOUND)
    unfollow_all(desk)


def a_pdfs_text_is_selected_where_it_is_drawn(desk: Desk) -> None:
    tab = desk.tab
    lines = b"BT /F 24 Tf 30 TL 60 370 Td (The first line) ' (and the second) ' (not this) ' ET"
    read(desk, pdf([lines]))
    tab.aim("#viewer canvas")
    page = box(tab, "#viewer canvas")

    def point(x: float, y: float) -> tuple[int, int]:
        """From the PDF's own units."""
        scale = page["width"] / 595
        return round(page["left"] + x * scale), round(page["top"] + (420 - y) * scale)

    actions = ActionBuilder(tab.driver, duration=50)
    pointer: Any = actions.pointer_action
    pointer.move_to_location(*point(110, 348)).pointer_down()
    pointer.move_to_location(*point(150, 318)).move_to_location(*point(221, 318))
    pointer.pointer_up()
    actions.perform()
    tab.control("c")
    tab.click("#key")
    tab.control("v")
    tab.until(f"{query('#key')}.value")
    assert tab.value(f"{query('#key')}.value") == "first line\nand the second"


def a_pdf_zooms_and_a_scan_shows_every_pixel(desk: Desk) -> None:
    tab = desk.tab
    read(desk, pdf([page_saying("Small print"), scanned_page(3570, 2520)]))
    fitted = box(tab, "#viewer canvas")["width"]
    tab.press("+++")
    tab.shows("#viewer output", "338%")
    zoomed = box(tab, "#viewer canvas")["width"]
    assert abs(zoomed / fitted - 3.375) < 0.02
    tab.until(f"{CANVAS}.width >= {zoomed - 1}")
    tab.value(f"{FRAME}.focus()")
    left = tab.value(f"{FRAME}.scrollLeft")
    tab.press(Keys.ARROW_RIGHT)
    tab.until(f"{FRAME}.scrollLeft > {left}")
    tab.press("n")
    at_page(tab, 2)
    assert tab.text("#viewer output") == "338%"
    tab.press("0")

    tab.resize(*NARROW)
    tab.shows("#viewer .full", "Full size")
    tab.click("#viewer .full")
    tab.until(f"{CANVAS}.width == 3570 && {CANVAS}.clientWidth == 3570")
    contrast = f"""((page) => {{
      const pen = new OffscreenCanvas(2, 1).getContext("2d");
      pen.drawImage(page, -1000, -1000);
      const [first, , , , second] = pen.getImageData(0, 0, 2, 1).data;
      return Math.abs(first - second);
    }})({CANVAS})"""
    assert tab.value(contrast) > 200
    assert tab.value("document.documentElement.scrollWidth <= innerWidth")
    tab.check_accessibility()
    tab.click("#viewer .full")
    tab.check_fit()


def a_photo_is_seen_at_full_size(desk: Desk) -> None:
    tab, photo = desk.tab, query("#viewer img")
    desk.look_up(desk.publish(desk.write("quay.png", png(4000, 3000))))
    tab.click("#view")
    tab.shows("#viewer .full", "Full size")
    tab.check_fit()
    for size in (NARROW, WIDE):
        tab.resize(*size)
        tab.click("#viewer img")
        tab.until(f"{photo}.width == 4000 && {photo}.height == 3000")
        # The spot that was clicked stays in view.
        assert abs(tab.value(f"{FRAME}.scrollLeft") - 2000) < size[0] / 2
        assert tab.value("document.documentElement.scrollWidth <= innerWidth")
        tab.check_accessibility()
        tab.press("0")
        tab.until(f"{photo}.width < {size[0]}")
    tab.press("1")
    tab.until(f"{photo}.width == 4000")


def what_a_pdfs_picture_lacks_is_shown_and_admitted(desk: Desk) -> None:
    tab = desk.tab
    japanese = f"BT /J 24 Tf 60 340 Td <{'内部告発'.encode('utf-16-be').hex()}> Tj ET"
    entry = "/Annots[<</Subtype/Widget/FT/Tx/T(Paid to)/V(<b>Ann</b>)/Rect[0 0 9 9]>>]"
    read(desk, pdf([japanese.encode()], page=entry))
    assert "something may be missing" in tab.text("#viewer > .notice")
    assert "".join(tab.texts(".words .undrawn")) == "内部告発<b>Ann</b>"
    colours = f"{every('.words span')}.map((it) => getComputedStyle(it).color)"
    assert set(tab.value(colours)) == {"rgb(0, 0, 0)"}
    tab.shows("#viewer .notes", "Paid to: <b>Ann</b>")
    # The entry is on the sheet, and in the list under it.
    for words, count in [("告発", 1), ("ann", 2)]:
        find(tab, words, f"Match 1 of {count}")
        assert tab.sees("#viewer .current")
    tab.check_fit()
    tab.check_accessibility()


SUITES = [
    Suite(
        "desk",
        [
            a_pdf_turns_by_keyboard_and_from_its_foot,
            a_pdf_is_searched_only_where_it_has_arrived,
            a_pdf_is_searched_as_its_folder_is,
            a_story_that_is_ready_is_searched_whole,
            a_pdfs_text_is_selected_where_it_is_drawn,
            a_pdf_zooms_and_a_scan_shows_every_pixel,
            a_photo_is_seen_at_full_size,
            what_a_pdfs_picture_lacks_is_shown_and_admitted,
            a_pdf_reopens_at_its_page_until_the_client_stops,
        ],
    )
]
