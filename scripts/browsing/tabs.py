"""What tabs share: the leave to connect, the day's ration, and the lane of the last visit."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from . import articles, stories
from .browser import Tab, query, wait_for
from .desk import BROWSERS, Suite
from .visitor import (
    STORED,
    Visitor,
    answer_if_asked,
    at_site,
    linked,
    open_held,
    with_factory,
)
from .ways import ASKS, erase, second_tab, stays_offline_once_cut_off, use_bridge

# Runs a script in the page and in each of its workers, before any of their own.
EVERYWHERE = """<head><script>%(script)s
window.Blob = class extends Blob {
  constructor(parts, options) {
    super(options?.type == "text/javascript" ? [%(script)r, ...parts] : parts, options);
  }
};</script>"""
NO_MESSAGES = "BroadcastChannel.prototype.postMessage = () => {};"
# As for a tab that has just thawed: nothing has yet told it that its locks are gone.
NO_NEWS = """{
  const request = LockManager.prototype.request;
  LockManager.prototype.request = function (...asked) {
    return request.apply(this, asked).catch(() => new Promise(() => {}));
  };
}"""
# The record of the guards ends with the day's cost, in sixteenths of a visit.
SET_SPENT = with_factory("""
  const opening = factory.open("lanternshelf");
  opening.onsuccess = () => {
    const writing = opening.result.transaction("kept", "readwrite");
    writing.objectStore("kept").openCursor().onsuccess = ({target: {result: at}}) => {
      if (at?.key.endsWith(" guards")) at.update(at.value.with(-1, %d));
      at?.continue();
    };
    writing.oncomplete = () => resolve(opening.result.close() ?? null);
  };
""")
# Many times what a guard takes to grant a visit.
GRANT_S = 8


def single_file(desk: Visitor, script: str = NO_MESSAGES) -> str:
    """The address of a copy in which `script` has run."""
    page = (desk.site.folder / "lanternshelf.html").read_bytes()
    head = (EVERYWHERE % {"script": script}).encode()
    return desk.write("reader.html", page.replace(b"<head>", head, 1)).as_uri()


@contextmanager
def beside_a_direct_tab(desk: Visitor, url: str) -> Iterator[Tab]:
    desk.visit(url)
    answer_if_asked(desk.tab)
    desk.tab.shows("#connection", "Connected")
    assert not desk.tab.sees("#bridged")
    with second_tab(desk, url) as tab:
        tab.shows("#page")
        yield tab


@at_site
def erasing_stops_a_tab_of_the_file_that_gets_no_message(desk: Visitor) -> None:
    """B3014."""
    with beside_a_direct_tab(desk, single_file(desk)) as tab:
        erase(tab)
    desk.tab.shows("#locked", "erased in another tab")
    assert not desk.tab.text("#fast-left")


@at_site
def so_do_bridges(desk: Visitor) -> None:
    with beside_a_direct_tab(desk, single_file(desk)):
        use_bridge(desk, 0)
    desk.tab.shows("#locked", "set bridges in another tab")


@at_site
def a_tab_of_the_site_that_gets_no_message_takes_the_bridges(desk: Visitor) -> None:
    erase(desk.tab)
    page = (desk.site.folder / "index.html").read_bytes()
    head = (EVERYWHERE % {"script": NO_MESSAGES}).encode()
    (desk.site.folder / "deaf.html").write_bytes(page.replace(b"<head>", head, 1))
    with beside_a_direct_tab(desk, f"{desk.origin}/deaf.html"):
        use_bridge(desk, 0)
    desk.tab.shows("#bridged")
    desk.tab.shows("#connection", "Connected")
    erase(desk.tab)
    desk.tidy()


@at_site
def a_tab_of_the_file_that_has_no_news_at_all_dials_no_guard(desk: Visitor) -> None:
    with beside_a_direct_tab(desk, single_file(desk, NO_MESSAGES + NO_NEWS)):
        use_bridge(desk, 0)
    stays_offline_once_cut_off(desk)
    assert not desk.tab.sees("#locked"), "it has had news"


@at_site
def the_file_knows_what_a_passphrase_keeps_and_erases_it(desk: Visitor) -> None:
    """B3220."""
    tab, url = desk.tab, single_file(desk)

    def connect_under(passphrase: str) -> None:
        tab.value(f"{query('#seal')}.value = {passphrase!r}")
        tab.click("#metered")

    desk.visit(url)
    use_bridge(desk, 0)
    connect_under(stories.PASSPHRASE)
    tab.shows("#bridged")
    desk.visit(url)
    tab.click("#metered")
    tab.shows("#question", "without your passphrase")
    tab.click("#question-no")
    erase(tab)
    desk.visit(url)
    tab.shows("#welcome", ASKS)
    connect_under("any other passphrase")
    tab.shows("#question", "no bridges under that passphrase")
    tab.click("#question-no")
    erase(tab)


@at_site
def the_file_saves_more_than_a_megabyte(desk: Visitor) -> None:
    """B3024."""
    content = bytes(range(256)) * 6000
    desk.visit(single_file(desk) + linked(desk, "film.bin", content))
    answer_if_asked(desk.tab)
    open_held(desk.tab)
    desk.save()
    assert (desk.downloads / "film.bin").read_bytes() == content


@at_site
def tabs_share_the_days_ration(desk: Visitor) -> None:
    """B3013. With room for two whole visits, a third tab gets one only once another has gone."""
    first = desk.tab
    first.shows("#fast-left", "Fast visit")
    wait_for(
        lambda: any(
            k.endswith(" guards") and v[-1] for k, v in first.value(STORED).items()
        ),
        "the visit is counted",
    )
    first.value(SET_SPENT % 33)
    with ExitStack() as tabs:
        tabs.enter_context(second_tab(desk)).shows("#fast-left", "Fast visit")
        third = tabs.enter_context(second_tab(desk))
        third.shows("#connection", "Connected")
        time.sleep(GRANT_S)
        assert "Fast visit" not in third.text("#fast-left")
    with second_tab(desk) as tab:
        tab.shows("#fast-left", "Fast visit")
    desk.tidy()


@at_site
def a_faster_lane_is_not_resumed_unasked(desk: Visitor) -> None:
    """B3013."""
    tab = desk.tab
    desk.choose("desk", starts_fast=False)
    tab.go("about:blank")
    tab.go(desk.origin)
    tab.shows("#page")
    assert tab.text("#connection") == "Not connected"
    tab.shows("#last-lane", "the desk lane")
    assert "an hour" in tab.text("#last-lane")
    tab.check_fit()
    tab.check_accessibility()
    tab.click("#metered")
    tab.shows("#lane", "pocket")
    desk.await_all_parts()


@at_site
def a_link_is_kept_for_a_reader_who_goes_on_to_something_else(desk: Visitor) -> None:
    """B3015."""
    tab = desk.tab
    first, second = (
        linked(desk, f"{it}.md", f"# {it}".encode()) for it in ("One", "Two")
    )
    other = desk.publish(desk.write("other.txt", b"other"))
    page = (desk.site.folder / "index.html").read_bytes()
    # The page's clock stands still until the test lets it race.
    clock = b"<head><script>let now = 0; performance.now = () => (now += window.stepMs ?? 0)</script>"
    desk.site.once["/slow"] = page.replace(b"<head>", clock, 1)
    desk.visit(f"{desk.origin}/slow{first}")
    tab.shows("#held")
    tab.value(f"location.hash = {second!r}")
    desk.look_up(other)
    tab.value("window.stepMs = 1000")
    tab.until("document.querySelectorAll('.set-aside').length == 2")
    assert tab.text("#item-name") == "other.txt"
    tab.check_fit()
    tab.check_accessibility()
    for title in ("Two", "One"):
        tab.click(".set-aside button")
        articles.reads(tab, "h1", title)
    assert not tab.sees(".set-aside")
    desk.await_all_parts()


@at_site
def it_does_not_say_that_nothing_is_new_since_an_earlier_visit(desk: Visitor) -> None:
    """B3009."""
    tab, feed = desk.tab, stories.Feed(desk, "Port News")
    feed.post("Between visits", "text")
    feed.follow()
    stories.await_titles(desk, "Between visits")
    desk.tidy()
    feed.follow()
    stories.await_titles(desk, "Between visits")
    tab.click("#feeds .new button")
    tab.shows("#timeline-status", "None is known to be new")
    assert "no record of earlier visits" in tab.text("#feed-notes")
    assert "last visit" not in tab.text("#timeline-title")


SUITES = [
    Suite(
        "pocket",
        [a_tab_of_the_file_that_has_no_news_at_all_dials_no_guard],
        has_own_network=True,
        is_at_site=True,
        browsers=("webkit",),
    ),
    Suite(
        "reader",
        [
            erasing_stops_a_tab_of_the_file_that_gets_no_message,
            so_do_bridges,
            a_tab_of_the_site_that_gets_no_message_takes_the_bridges,
            the_file_knows_what_a_passphrase_keeps_and_erases_it,
            the_file_saves_more_than_a_megabyte,
        ],
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite(
        "pocket",
        [tabs_share_the_days_ration, a_faster_lane_is_not_resumed_unasked],
        starts_fast=True,
        is_at_site=True,
    ),
    Suite(
        "reader",
        [
            a_link_is_kept_for_a_reader_who_goes_on_to_something_else,
            it_does_not_say_that_nothing_is_new_since_an_earlier_visit,
        ],
        starts_fast=True,
        is_at_site=True,
    ),
]
