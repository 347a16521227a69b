"""Markdown and HTML as articles."""

from __future__ import annotations

import json
import os
import socketserver
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from selenium.webdriver.common.keys import Keys

from .article_samples import ARABIC, CALLS, REPORT, hostile, hostile_sheet
from .browser import NARROW, WIDE, Tab, query, wait_for
from .desk import Desk, Suite
from .samples import png
from .stories import Feed, unfollow_all

FRAME = query(".article iframe")
INSIDE = f"{FRAME}?.contentDocument"
# In WebKit, the page's buttons over the links follow them four times a second.
FOLLOW_S = 1
TITLE = "The night shift"
OUR_ATTRIBUTES = {"shelf", "dir", "lang", "role", "tabindex"}
OUR_ATTRIBUTES |= {"alt", "src", "width", "height"}
HARMLESS_ATTRIBUTES = {"class", "id", "style", "title"}


class Listener(socketserver.ThreadingTCPServer):
    """Notes every connection, even a silent one, and every path. It serves `page` at /page."""

    daemon_threads = True
    page = ""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Call)
        self.heard: set[str] = set()
        self.url = f"http://127.0.0.1:{self.socket.getsockname()[1]}"


class Call(socketserver.StreamRequestHandler):
    server: Listener

    def handle(self) -> None:
        self.server.heard.add("a connection")
        with suppress(OSError, IndexError):
            path = self.rfile.readline().decode().split()[1][1:]
            self.server.heard.add(path)
            while self.rfile.readline().strip():
                pass
            body = self.server.page if path == "page" else ""
            self.wfile.write(
                f"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n{body}".encode()
            )


@contextmanager
def listening() -> Iterator[Listener]:
    with Listener() as listener:
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        try:
            yield listener
        finally:
            listener.shutdown()


def inside(selector: str) -> str:
    return f"[...({INSIDE}?.querySelectorAll({json.dumps(selector)}) ?? [])]"


def each(tab: Tab, selector: str, expression: str = "it.textContent") -> list[Any]:
    return list(tab.value(f"{inside(selector)}.map((it) => {expression})"))


def is_in_each(tab: Tab, selector: str, expression: str, words: str) -> bool:
    found = each(tab, selector, expression)
    return bool(found) and all(words in it for it in found)


def saying(selector: str, words: str) -> str:
    return (
        f"{inside(selector)}.find((it) => it.textContent.includes({json.dumps(words)}))"
    )


def reads(tab: Tab, selector: str, words: str = "") -> None:
    tab.until(saying(selector, words))


def click(tab: Tab, selector: str, words: str) -> None:
    reads(tab, selector, words)
    # A picture that came in now would move what is aimed at.
    tab.until("!" + saying("[shelf=absent]", "not here yet"))
    tab.value(f"{saying(selector, words)}.scrollIntoView({{block: 'center'}})")
    if tab.sees(".presses"):
        time.sleep(FOLLOW_S)
    point = tab.value(
        f"""((it) => {{
          const [box, frame] = [it.getClientRects()[0], {FRAME}.getBoundingClientRect()];
          return [frame.x + box.x + box.width / 2, frame.y + box.y + box.height / 2].map(Math.floor);
        }})({saying(selector, words)})"""
    )
    tab.click_at(tuple(point))


def tab_to(tab: Tab, words: str) -> None:
    """Presses Tab until the focus is on the article's control that says `words`."""
    focused = f"{INSIDE}.querySelector(':focus:is(button, [role])')?.textContent ?? ''"
    for _ in range(20):
        tab.press(Keys.TAB)
        if words in tab.value(focused):
            return
    raise AssertionError(f"Tab never reaches {words}")


def check_fit(tab: Tab) -> None:
    """On a phone the frame shows all of the article, and only tables and code scroll sideways."""
    tab.check_fit()
    tab.resize(*NARROW)
    root = f"{INSIDE}.documentElement"
    tab.until(
        f"{root}.clientWidth < 400 && Math.abs({root}.offsetHeight - {FRAME}.clientHeight) < 2"
    )
    assert tab.value(f"{root}.scrollWidth <= {root}.clientWidth")
    tab.resize(*WIDE)
    tab.until(
        f"{root}.clientWidth > 400 && Math.abs({root}.offsetHeight - {FRAME}.clientHeight) < 2"
    )


def write_report(desk: Desk, key: str, address: str) -> Path:
    desk.write("night shift/index.md", REPORT.format(key=key, address=address).encode())
    desk.write("night shift/ar/index.html", ARABIC.encode())
    desk.write("night shift/pictures/Arrivals by month.png", png(1200, 400))
    return desk.write("night shift/statement.txt", b"I left the gate open.").parent


def a_folder_opens_as_an_article_that_keys_can_read(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Harbour Post")
    archive = desk.publish(desk.write("archive.md", b"No heading."))
    desk.look_up(
        desk.publish(
            write_report(desk, archive, feed.address), "--allow-keys-in=index.md"
        )
    )
    reads(tab, "body > h1:first-child", TITLE)
    assert not tab.sees(".presses")
    tab.until(f"{inside('img')}[0]?.naturalWidth == 1200")
    assert each(tab, "td[align=right]") == ["14", "0", "9", "1"]
    check_fit(tab)
    tab.check_accessibility()
    # Nothing that the article names has been asked for.
    # A request that is told "not yet" (202) comes again.
    calls = tab.value("""performance.getEntriesByType('resource')
      .filter((it) => it.responseStatus !== 202).map((it) => it.name)""")
    assert sum(it.endswith(("/api/open", "/api/follow")) for it in calls) == 1

    tab_to(tab, "outside link: https://port.example/")
    tab.press(Keys.ENTER)
    tab.shows("#question", "https://port.example/statements/night-arrivals")
    tab.press(Keys.ENTER)
    tab.until(f"{INSIDE}.hasFocus()")
    tab_to(tab, "the sources")
    tab.press(Keys.ENTER)
    reads(tab, "h2:focus", "The sources")
    tab_to(tab, "Follow")
    tab.press(Keys.SPACE)
    reads(tab, "button", "Following")
    assert desk.call("state")["feeds"]["count"] == 1
    unfollow_all(desk)

    click(tab, "[shelf=link]", "in Arabic")
    reads(tab, "body > h1:first-child", "من أفرغ")
    tab.until(f"{inside('figure img')}[0]?.naturalWidth == 1200")
    directions = each(
        tab, "h1, p, li:first-child, table", "getComputedStyle(it).direction"
    )
    assert directions == ["rtl"] * 4 + ["ltr"], directions
    check_fit(tab)

    def return_to_index() -> None:
        tab.click("#view")
        reads(tab, "body > h1:first-child", TITLE)
        # The picture moves what is below it when it comes.
        tab.until(f"{inside('img')}[0]?.naturalWidth == 1200")

    return_to_index()
    click(tab, "[shelf=link]", "statement")
    tab.shows("#viewer pre", "gate open")
    tab.driver.back()
    reads(tab, "body > h1:first-child", TITLE)
    tab.driver.forward()
    tab.shows("#viewer pre", "gate open")
    return_to_index()
    click(tab, "button", "Open")
    reads(tab, "h1", "archive.md")
    tab.click("#viewer [aria-label^='Show the source']")
    tab.shows("#viewer pre", "No heading.")


def links_answer_to_a_press(desk: Desk) -> None:
    """B3024."""
    desk.write("linked/index.md", b"![](chart.png)\n\n[The statement](statement.txt)")
    desk.write("linked/chart.png", png(300, 100))
    folder = desk.write("linked/statement.txt", b"I left the gate open.").parent
    desk.look_up(desk.publish(folder))
    desk.tab.until(f"{inside('img')}[0]?.naturalWidth == 300")
    click(desk.tab, "[shelf=link]", "The statement")
    desk.tab.shows("#viewer pre", "gate open")
    desk.tab.click("#view")
    reads(desk.tab, "[shelf=link]", "The statement")
    assert desk.tab.value(f"{FRAME}.sandbox.value") == "allow-same-origin"
    desk.tab.check_accessibility()
    desk.tab.value(f"{query('.presses button')}.focus()")
    desk.tab.press(Keys.ENTER)
    desk.tab.shows("#viewer pre", "gate open")


def a_hostile_article_runs_nothing_and_calls_nobody(desk: Desk) -> None:
    tab = desk.tab
    with listening() as listener:
        markdown = (
            f"![a]({listener.url}/md) <{listener.url}/md>\n\n{hostile(listener.url)}"
        )
        desk.write("hostile/index.html", hostile(listener.url).encode())
        standard = (
            f"<!doctype html><link rel=stylesheet href=a.css>{hostile(listener.url)}"
        )
        desk.write("hostile/b.html", standard.encode())
        desk.write("hostile/a.css", hostile_sheet(listener.url).encode())
        desk.look_up(desk.publish(desk.write("hostile/a.md", markdown.encode()).parent))
        for name in ("index.html", "b.html", "a.md"):
            tab.click(f"[aria-label='Read {name}']")
            tab.shows("#viewer > .actions:last-child", name)
            reads(tab, "[shelf=absent]", "it is damaged")
            tab.until(f"{inside('img')}.length == 1")
            # The styles are in force, so only the frame's policy keeps them from calling out.
            background = "getComputedStyle(it).backgroundImage"
            victims = "#style, #escaped" + ", h1" * (name == "b.html")
            wait_for(partial(is_in_each, tab, victims, background, listener.url))
            names = {
                it
                for names in each(tab, "body *", "it.getAttributeNames()")
                for it in names
            }
            assert names <= OUR_ATTRIBUTES | HARMLESS_ATTRIBUTES, names
            assert each(tab, "[src]", "it.src.slice(0, 5)") == ["blob:"]
            assert not each(
                tab,
                "body :is([href], button, input, form, dialog, style, [shelf=control])",
            )
            for words, address in [
                ("bank.example", listener.url),
                ("run", "javascript:"),
            ]:
                click(tab, "[shelf=outside]", words)
                tab.shows("#question code", address)
                tab.press(Keys.ENTER)
                tab.until(f"!{query('#question')}.open")

        # Styles that wait for the pointer or the keyboard.
        click(tab, "#hover", "hover")
        tab.press(Keys.TAB)

        # The sandbox holds by itself, had all this got past the parser. It would not stop the
        # silent connection of a frame or a `preconnect`, which only the lists keep out.
        tab.driver.execute_script(
            f"""const add = (tag, fields) => {INSIDE}.body.appendChild(Object.assign({INSIDE}.createElement(tag), fields));
            const url = arguments[0];
            add("img", {{src: url}}).setAttribute("style", `background: url(${{url}})`);
            add("link", {{rel: "stylesheet", href: url}});
            add("style", {{textContent: `@import "${{url}}"`}});
            add("script").append(`parent.document.title = "ran"`);
            add("link", {{rel: "prefetch", href: url}});
            add("audio", {{src: url, preload: "auto"}});
            add("form", {{action: url}}).submit();
            add("meta", {{httpEquiv: "refresh", content: `0;url=${{url}}`}});""",
            f"{listener.url}/planted",
        )
        time.sleep(1)
        assert not listener.heard, listener.heard
        assert tab.value("document.title") == "Lanternshelf"

        # The control: as a plain page in the same browser, each of the samples is heard.
        listener.page = hostile(listener.url, leaves=False)
        Tab(tab.driver, f"{listener.url}/page")
        try:
            wait_for(lambda: listener.heard >= set(CALLS), "every sample calls out")
        finally:
            tab.driver.close()
            tab.activate()


def an_article_past_a_limit_is_refused_or_waits(desk: Desk) -> None:
    tab = desk.tab
    desk.write("limits/deep.html", b"<div>" * 5000)
    desk.write("limits/index.md", b"![](large.png)")
    desk.write("limits/bomb.md", b"![](bomb.png)")
    lines = "".join(f"\n\nline {it}" for it in range(99))
    desk.write("limits/long read.md", f"![](chart.png){lines}".encode())
    desk.write("limits/chart.png", png(1200, 900))
    desk.write("limits/bomb.png", png(10_000, 6000))
    desk.write("limits/large.png", os.urandom(5_000_001))
    desk.write("limits/long.md", b"a" * 4_000_001)
    desk.look_up(desk.publish(desk.files / "limits"))
    tab.shows(".article button", "Fetch 1 picture (5 MB)")
    tab.click("[aria-label='Read long read.md']")
    tab.shows(".article button", " kB)")
    line = saying("p", "line 50")
    top = f"{FRAME}.getBoundingClientRect().y + {line}.getBoundingClientRect().y"
    before = tab.value(
        f"({query('.article button')}.click(), {line}.scrollIntoView(), {top})"
    )
    reads(tab, "img")
    assert abs(tab.value(top) - before) < 2, "the picture moved the text"
    tab.click("[aria-label='Read bomb.md']")
    tab.shows(".article button", " kB)")
    tab.press(Keys.TAB, Keys.ENTER)
    reads(tab, "[shelf=absent]", "too large")
    for name, words in [("long.md", "limit is 4 MB"), ("deep.html", "100 deep")]:
        tab.click(f"[aria-label='Read {name}']")
        tab.shows("#viewer .notice", words)
    tab.click("#viewer [aria-label^='Show the source']")
    tab.shows("#viewer pre", "<div><div>")


def a_reporter_previews_an_article(desk: Desk) -> None:
    tab, folder = desk.tab, write_report(desk, "none", "#top")
    desk.review(folder)
    tab.click("#show-preview")
    reads(tab, "h1", TITLE)
    tab.until(f"{inside('img')}[0]?.naturalWidth == 1200")
    assert not tab.sees("#preview .notice")
    check_fit(tab)
    tab.check_accessibility()
    desk.review(folder / "index.md")
    tab.click("#show-preview")
    tab.shows(
        "#preview .notice", "3 links or pictures name files that readers will not get"
    )
    tab.click("#show-preview")
    (folder / "index.md").write_text("# Changed")
    tab.click("#show-preview")
    tab.shows("#preview .error", "changed")
    desk.review(folder / "statement.txt")
    assert not tab.sees("#show-preview")


def an_article_that_has_arrived_needs_no_network(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Harbour Post")
    archive = desk.publish(desk.write("archive.txt", b"Not fetched ahead."))
    key = desk.publish(
        write_report(desk, archive, feed.address), "--allow-keys-in=index.md"
    )
    feed.command("post", "--title", "Quay 4", stdin=key)
    feed.follow()
    tab.shows("#stories .ready")
    with desk.cut_off():
        tab.until(f"{query('#connection')}.dataset.state != 'online'")
        tab.click("#stories [aria-label='Open Quay 4']")
        reads(tab, "h1", TITLE)
        reads(tab, "button", "Following")
        tab.until(f"{inside('img')}[0]?.naturalWidth == 1200")
        # The key in it does need the network, and the article stays while that is tried.
        click(tab, "button", "Open")
        reads(tab, "button", "Cancel")
        tab.press(Keys.ENTER)
        reads(tab, "button", "Open")
        tab.press(Keys.ESCAPE)
        tab.until("document.activeElement.ariaLabel == 'Open Quay 4'")


SUITES = [
    Suite(
        "reader",
        [
            a_folder_opens_as_an_article_that_keys_can_read,
            a_hostile_article_runs_nothing_and_calls_nobody,
            an_article_past_a_limit_is_refused_or_waits,
            a_reporter_previews_an_article,
            an_article_that_has_arrived_needs_no_network,
        ],
        can_be_cut=True,
    ),
    *(
        Suite(
            "reader",
            [links_answer_to_a_press, a_hostile_article_runs_nothing_and_calls_nobody],
            is_at_site=is_at_site,
            browsers=("webkit",),
        )
        for is_at_site in (False, True)
    ),
]
