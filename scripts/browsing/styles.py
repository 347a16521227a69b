"""An article's own styles, which the browser obeys."""

from __future__ import annotations

from typing import Any

from selenium.webdriver.common.keys import Keys

from .articles import FRAME, INSIDE, check_fit, click, each, inside, reads
from .browser import Tab, query, wait_for
from .desk import Desk, Suite
from .samples import png
from .stories import Feed, unfollow_all

FIGURES = """<title>Saved page</title><link rel=stylesheet href="files/a.css?v=1">
<style>.wide{display:none} @media (min-width:601px){.wide{display:block}} .owed::before{content:"-"}
section > [data-void]{text-decoration:line-through} amount::after{content:"%"} :root{--up:super}
#third > :nth-child(3){font-weight:700} .x{display:block !important} body{display:none}</style>
<style media=print>p{display:none}</style><script>document.body.style.display = "block"</script>
<p class=wide>Wide screens show this.<p>Balance: <span class=owed>500</span>, <amount>5</amount>
<p>Price <span id=raised style="font-size:8px;position:relative;top:-6">2</span><span id=ten>10</span>
<p>$5<span id=note style="vertical-align:var(--up)">1</span>
<div id=rows style="white-space:pre">Anna  10
Bo    20</div>
<div class=row><span id=left>12</span><span id=right>34</span></div>
<section><span data-void>not</span> guilty <span style=display:none>DRAFT</span></section>
<div id=third><script></script><i>second</i><i>third</i></div><p class=x style=display:none>Important.
<p><math><mfrac><mn id=above>1</mn><mn id=below>2</mn></mfrac></math><noscript>No script.</noscript>
<img class=half src=files/b.png><div style="min-height:100vh;padding:9px">The end.</div>
"""
SHEET = ".row{display:flex;gap:2em} .half{width:50px}"


def box(tab: Tab, selector: str) -> Any:
    return each(tab, selector, "it.getBoundingClientRect().toJSON()")[0]


def styled(tab: Tab, selector: str, name: str, part: str = "") -> Any:
    return each(tab, selector, f"getComputedStyle(it, {part!r}).{name}")[0]


def figures_read_as_their_styles_set_them(desk: Desk) -> None:
    tab = desk.tab
    desk.write("saved/files/a.css", SHEET.encode())
    desk.write("saved/files/b.png", png(200, 100))
    page = desk.write("saved/index.html", FIGURES.encode())
    desk.look_up(desk.publish(page.parent))
    tab.until(f"{inside('img')}[0]?.height == 25")
    assert not tab.sees("#viewer .notice")
    text = tab.value(f"{INSIDE}.body.innerText")
    for words in ("Wide screens", "Anna  10\nBo    20", "Important.", "No script."):
        assert words in text, text
    assert "DRAFT" not in text and "can hide text" in tab.text(".article")
    assert "They hide some" in tab.text(".article")
    assert styled(tab, ".owed", "content", "::before") == '"-"'
    assert styled(tab, "amount", "content", "::after") == '"%"'
    assert styled(tab, "#raised", "top") == "-6px"
    assert styled(tab, "#note", "verticalAlign") == "super"
    assert styled(tab, "[data-void]", "textDecorationLine") == "line-through"
    assert each(tab, "#third i", "getComputedStyle(it).fontWeight") == ["400", "700"]
    assert box(tab, "#right")["left"] - box(tab, "#left")["right"] > 30
    assert box(tab, "#above")["bottom"] <= box(tab, "#below")["top"]
    assert tab.value(f"{FRAME}.clientHeight < innerHeight")
    tab.check_fit()
    tab.check_accessibility()

    desk.look_up(desk.publish(page))
    tab.shows("#viewer .notice", "style sheets are not here")
    markdown = b"# A\n\nHe is <b style='text-decoration:line-through'>not</b> guilty."
    desk.look_up(desk.publish(desk.write("verdict.md", markdown)))
    reads(tab, "b", "not")
    assert styled(tab, "b", "textDecorationLine") == "line-through"
    assert "They hide some" not in tab.text(".article")


def a_disguised_button_does_nothing_unasked(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Harbour Post")
    key = desk.publish(desk.write("bait.txt", b"bait"))
    trap = f"<style>button{{opacity:0;width:90vw}}</style><p>{key}<p>{feed.address}"
    desk.look_up(
        desk.publish(
            desk.write("trap.html", trap.encode()), "--allow-keys-in=trap.html"
        )
    )
    for verb in ("Open", "Follow"):
        click(tab, "button", verb)
        tab.shows("#question-title", verb)
        tab.press(Keys.ENTER)
        tab.until(f"!{query('#question')}.open")
    assert desk.call("state")["feeds"]["count"] == 0
    assert tab.text("#item-name") == "trap.html"
    for verb in ("Follow", "Open"):
        click(tab, "button", verb)
        tab.shows("#question-title", verb)
        tab.press(Keys.TAB, Keys.ENTER)
        tab.until(f"!{query('#question')}.open")
    wait_for(lambda: desk.call("state")["feeds"]["count"] == 1)
    tab.shows("#item-name", "bait.txt")
    unfollow_all(desk)


def wide_rows_above_long_tables_are_laid_out(desk: Desk) -> None:
    tables = "<table><tr><td colspan=999>Payments" + "<tr><td>a<td>1" * 1200
    tables += "</table><table>" + "<td>" * 1001 + "<tr>" * 1000 + "</table><p>The end"
    desk.look_up(desk.publish(desk.write("payments.html", tables.encode())))
    reads(desk.tab, "p", "The end")
    check_fit(desk.tab)


def imported_styles_are_used(desk: Desk) -> None:
    tab = desk.tab
    sheets = {
        "a": "/* @import 'no.css'; */ @import url(more/b.css); @import 'c.css' print;",
        "more/b": ".owed::before{content:'-'}",
        "c": ".owed::before{content:'+'}",
    }
    for name, rules in sheets.items():
        desk.write(f"imports/css/{name}.css", rules.encode())
    text = b"<style>@import 'css/a.css';</style><p class=owed>500"
    page = desk.write("imports/index.html", text)
    desk.look_up(desk.publish(page.parent))
    reads(tab, "p", "500")
    tab.until("!document.querySelector('#viewer .notice')")
    assert styled(tab, ".owed", "content", "::before") == '"-"'
    desk.look_up(desk.publish(page))
    tab.shows("#viewer .notice", "style sheets are not here")


SUITES = [
    Suite(
        "desk",
        [
            figures_read_as_their_styles_set_them,
            imported_styles_are_used,
            a_disguised_button_does_nothing_unasked,
            wide_rows_above_long_tables_are_laid_out,
        ],
    )
]
