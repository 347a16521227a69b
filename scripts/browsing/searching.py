"""What a search takes for operators, and the summary's warning of covered text."""

from __future__ import annotations

from selenium.webdriver.common.keys import Keys

from .desk import Desk, Suite
from .folders import lists, press
from .samples import page_saying, pdf


def a_search_does_what_was_meant_or_says_why_not(desk: Desk) -> None:
    tab = desk.tab
    desk.write("cases/old/budget 1402.txt", b"Orlov")
    desk.look_up(desk.publish(desk.write("cases/budget 1403.txt", b"Berg").parent))
    press(tab, "Open old")
    lists(tab, "budget 1402.txt")
    tab.fill("#filter", "1403")
    tab.click("#search-names")
    tab.shows("#not-indexed", "not the whole publication")
    tab.click("#way li:first-child button")
    tab.shows("#matches", "2 items")

    for words, place, answer in [
        ("Orlov OR Berg", "#matches", "2 files"),
        ("Orl*", "#listing-error", "only whole words"),
    ]:
        tab.fill("#filter", words)
        tab.press(Keys.ENTER)
        tab.shows(place, answer)
    tab.fill("#filter", "bud*۱۴۰۲")
    tab.click("#search-names")
    lists(tab, "old/budget 1402.txt")
    assert "Only" not in tab.text("#not-indexed")


def covered_text_comes_first_in_the_summary(desk: Desk) -> None:
    filing = pdf([page_saying("Orlov") + b"55 330 90 32 re f"])
    desk.review(desk.write("filing.pdf", filing))
    desk.tab.shows("#summary > :first-child", "Text is covered, but not removed")
    desk.tab.shows("#summary .reveals", "Orlov")
    desk.tab.shows("#summary", "applies redactions")
    desk.tab.check_accessibility()


SUITES = [
    Suite(
        "reader",
        [
            a_search_does_what_was_meant_or_says_why_not,
            covered_text_comes_first_in_the_summary,
        ],
    )
]
