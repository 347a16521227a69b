"""Files that an office program saved, as the page shows them."""

from __future__ import annotations

from email.message import EmailMessage
from pathlib import Path

from selenium.webdriver.common.keys import Keys

from .browser import every
from .desk import Desk, Suite
from .folders import press
from .languages import choose, words

SAVED = Path(__file__).parents[2] / "crates/document/tests/saved"


def publish(desk: Desk, folder: str, names: list[str]) -> None:
    for name in names:
        desk.write(f"{folder}/{name}", (SAVED / name).read_bytes())
    desk.look_up(desk.publish(desk.files / folder))


def an_office_table_has_each_figure_under_its_heading(desk: Desk) -> None:
    tab, names = desk.tab, ["report.docx", "report.odt", "report.doc"]
    message = EmailMessage()
    message["From"] = "ann@port.example"
    rows = "<th>Name<th>Paid<th>Owed<tr><td rowspan=2>Bob<td><td>200<tr><td>50<tr><td colspan=2>Total<td>150"
    message.set_content(f"<table><td><table>{rows}</table></table>", subtype="html")
    desk.write("reports/a.eml", message.as_bytes())
    publish(desk, "reports", names)
    for name in [*names, "a.eml"]:
        tab.value("document.querySelector('#viewer pre')?.remove()")
        press(tab, f"Read {name}")
        tab.shows("#viewer pre", "Total")
        place = "(it) => [it.textContent, it.getBoundingClientRect().left]"
        left = dict(tab.value(f"{every('#viewer td')}.map({place})"))
        assert left["Name"] == left["Total"] < left["Paid"] == left["50"], name
        assert left["Paid"] < left["Owed"] == left["200"] == left["150"], name
        if name in names:
            for mark in "[deleted: The minister]", "Orlov[footnote 1]", "10⁶":
                tab.shows("#viewer pre", mark)
        assert not tab.value(f"{every('#viewer .notice')}.length"), name
    tab.check_fit()
    tab.check_accessibility()


def the_marks_of_a_preview_follow_the_language(desk: Desk) -> None:
    tab = desk.tab
    publish(desk, "marked", ["report.docx"])
    press(tab, "Read report.docx")
    tab.shows("#viewer pre", "[deleted: The minister]")
    choose(tab, "fa")
    tab.shows("#viewer pre", f"[{words('fa', 'mark-deleted')}: The minister]")
    tab.shows("#viewer pre", f"Orlov[{words('fa', 'mark-footnote')} 1]")
    # The document keeps its own direction (B3960).
    place = "(it) => [it.textContent, it.getBoundingClientRect().left]"
    left = dict(tab.value(f"{every('#viewer td')}.map({place})"))
    assert left["Name"] < left["Paid"] < left["Owed"]
    tab.check_fit()
    choose(tab, "en")


def b4062_a_snippet_keeps_its_authors_words(desk: Desk) -> None:
    tab, own = desk.tab, "[note 1] Orlov [deleted: as typed]"
    for name in "a.txt", "b.csv", "c.html":
        desk.write(f"noted/{name}", own.encode())
    publish(desk, "noted", ["report.docx"])
    choose(tab, "fa")
    tab.fill("#filter", "Orlov")
    tab.press(Keys.ENTER)
    tab.until(f"{every('.snippet:has(mark)')}.length == 4")
    snippets = tab.texts(".snippet")
    assert snippets.count(own) == 3, snippets
    # A preview has "Orlov[footnote 1]" here, which a snippet would leave in English.
    tab.shows(".snippet", "We paid Viktor Orlov in March.")
    choose(tab, "en")


def an_office_sheet_shows_each_value_at_its_address(desk: Desk) -> None:
    tab, names = desk.tab, ["fees.xlsx", "fees.ods", "fees.xls"]
    publish(desk, "books", names)
    for name in names:
        tab.value("document.querySelector('#viewer .document')?.remove()")
        press(tab, f"Read {name}")
        tab.shows("#viewer .sheets", "Secret (hidden)")
        row = tab.texts("#viewer tbody tr:nth-child(4) > *")
        assert row[:6] == ["4", "", "", "0532013000", "100%", "60,594.70 USD"], row
        tab.shows("#viewer .sheet-notes", "Comment on C5")
    tab.check_fit()
    tab.check_accessibility()
    tab.fill("#filter", "2024-03-01")
    tab.press(Keys.ENTER)
    tab.until(f"{every('.snippet mark')}.length == 3")
    press(tab, "Read fees.xlsx")
    tab.shows("#viewer td mark", "2024-03-01")


SUITES = [
    Suite(
        "reader",
        [
            an_office_table_has_each_figure_under_its_heading,
            the_marks_of_a_preview_follow_the_language,
            b4062_a_snippet_keeps_its_authors_words,
            an_office_sheet_shows_each_value_at_its_address,
        ],
    )
]
