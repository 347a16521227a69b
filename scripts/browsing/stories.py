"""The reading room, and posting."""

from __future__ import annotations

import os
import re
from dataclasses import dataclass
from functools import partial

from selenium.webdriver.common.keys import Keys
from testnet import run

from .browser import NARROW, every, query, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite

HOSTILE = "<img src=x onerror=alert(1)>\u202e" + "W" * 120
PASSPHRASE = "four plain words here"


@dataclass
class Feed:
    """A feed that someone else runs, by command."""

    desk: Desk
    name: str

    def __post_init__(self) -> None:
        self.file = self.desk.write(f"{os.urandom(4).hex()}.feed", b"")
        self.file.unlink()
        created = run("feed", "create", "--output", self.file, "--name", self.name)
        self.address = created.strip()
        self.desk.keys.append(self.address)

    def command(self, *arguments: object, stdin: str = "") -> None:
        place = ["--home", self.desk.publisher, "--feed", self.file]
        run("feed", *arguments, *place, stdin=stdin)

    def post(self, title: str, text: str, *options: object) -> str:
        key = self.desk.publish(self.desk.write("story.txt", text.encode()))
        self.command("post", "--title", title, *options, stdin=key)
        return key

    def follow(self) -> None:
        follow(self.desk, self)


def paste_addresses(desk: Desk, text: str) -> None:
    desk.tab.click("#stories-tab")
    if not desk.tab.value(f"{query('#following')}.open"):
        desk.tab.click("#following summary")
    desk.tab.paste("#address", text)


def follow(desk: Desk, *feeds: Feed) -> None:
    paste_addresses(desk, "\n".join(f"Follow us: <{it.address}>." for it in feeds))
    desk.tab.until(f"!{query('#address')}.value")


def opener(title: str) -> str:
    return f"#timeline [aria-label='Open {title}']"


def row(title: str) -> str:
    return f"#timeline li:has(> [aria-label='Open {title}'])"


def correct_and_retitle(desk: Desk, feed: Feed, number: int) -> None:
    tab = desk.tab
    six = feed.post("Six shps", "There were six ships.", "--replaces", number)
    tab.shows("#item-posts", "Corrected by no. 3: Six shps")
    tab.click("#item-posts button")
    tab.shows("#viewer pre", "six ships")
    feed.command("post", "--title", "Six ships", "--replaces", 3, stdin=six)
    tab.shows("#item-posts", "No. 3 was the same file, under the title “Six shps”")
    assert "Corrected by" not in tab.text("#item-posts")
    tab.click("#stories-tab")


def await_titles(desk: Desk, *titles: str) -> None:
    wait_for(lambda: desk.tab.texts("#timeline .title") == list(titles), str(titles))


def await_seen(desk: Desk, *titles: str) -> None:
    """Brings each title onto the screen, until the client has been told so."""
    for title in titles:
        desk.tab.shows(opener(title))
        desk.tab.value(f"{query(opener(title))}.scrollIntoView({{block: 'center'}})")
        desk.tab.shows(f"{opener(title)}[data-seen]")


def is_in_view(desk: Desk, selector: str) -> bool:
    top = desk.tab.value(f"{query(selector)}.getBoundingClientRect().top")
    return bool(0 <= top < desk.tab.value("innerHeight") - 40)


def keep(desk: Desk, megabytes: int) -> None:
    desk.tab.click("#keeping-title")
    for field in ("#passphrase", "#passphrase-again"):
        desk.tab.fill(field, PASSPHRASE)
    desk.tab.click("#keep-size")
    desk.tab.control("a")
    desk.tab.press(str(megabytes), Keys.ENTER)
    desk.tab.shows("#keeping-title", "are kept")


def unfollow_all(desk: Desk) -> None:
    for feed in desk.call("stories")["feeds"]:
        desk.call("unfollow", text=feed["id"])


def await_ready(desk: Desk, count: int) -> None:
    desk.tab.until(f"{every('#timeline .ready')}.length == {count}")


def stories_arrive_with_their_source_and_corrections(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Harbour Post")
    key = feed.post("Four ships", "There were four ships.")
    desk.look_up(key)
    assert "No feed that you follow" in tab.text("#item-posts")
    tab.paste("#key", feed.address)
    tab.shows("#follow")
    tab.press(Keys.ENTER)
    await_ready(desk, 1)
    assert "at most 22 " in tab.text(row("Four ships"))
    tab.click("#timeline [aria-label='Open Four ships']")
    tab.shows("#viewer pre", "four ships")
    assert "it has arrived" in tab.text("#item") and not tab.sees("#timeline")

    feed.post("Five ships", "There were five ships.", "--replaces", 1)
    tab.shows("#item-posts", "Corrected by no. 2: Five ships")
    tab.check_accessibility()
    tab.click("#close")
    await_titles(desk, "Five ships")
    assert "Corrected" in tab.text(row("Five ships"))
    await_ready(desk, 1)
    tab.click(opener("Five ships"))
    tab.shows("#viewer pre", "five ships")
    tab.click("#item-posts [aria-label='Open that version Four ships']")
    tab.shows("#viewer pre", "four ships")
    desk.look_up(key)
    tab.shows("#item-posts", "Posted by Harbour Post")
    tab.click("#item-posts button")
    tab.shows("#viewer pre", "five ships")

    # A correction of the correction also replaces the first entry.
    correct_and_retitle(desk, feed, 2)
    await_titles(desk, "Six ships")
    tab.shows(row("Six ships"), "New")

    feed.command("close", "--after", 1, "--yes")
    await_titles(desk, "Six ships", "Six shps", "Five ships", "Four ships")
    assert tab.text("#timeline").count("does not stand by") == 3
    tab.click("#fetch-tab")
    tab.shows("#item-posts", "does not stand by")
    tab.click("#stories-tab")
    tab.click("#feeds .feed button")
    tab.shows("#feed-notes", "closed this feed")
    tab.click("#unfollow")
    tab.click("#question-yes")
    tab.shows("#no-feeds")


def a_second_correction_of_one_entry_replaces_the_first(desk: Desk) -> None:
    """A poster makes one only if the holders have lost the first, so they are rolled back."""
    net, tab = desk.net, desk.tab
    desk.publisher = net.client("newsroom").home
    feed, holders = Feed(desk, "Harbour Post"), [it for it in range(net.size) if it % 3]
    key = feed.post("Four ships", "There were four ships.")
    files = [net.server_dir(it) / "notices" for it in holders]
    net.fault("pause", holders)
    backups = {it: it.read_bytes() for it in files}
    net.fault("resume", holders)
    feed.post("Five ships", "There were five ships.", "--replaces", 1)
    feed.follow()
    await_titles(desk, "Five ships")
    desk.look_up(key)
    tab.click("#item-posts button")
    tab.shows("#viewer pre", "five ships")

    net.fault("kill", holders)
    for file, content in backups.items():
        file.write_bytes(content)
    net.fault("restart", holders)
    feed.post("Calm seas", "No wind.")
    correct_and_retitle(desk, feed, 1)
    await_titles(desk, "Six ships", "Calm seas", "Five ships")
    tab.shows(row("Five ships"), "Corrected by no. 4")
    tab.shows(row("Six ships"), "New")

    feed.command("close", "--after", 1, "--yes")
    titles = {"Six ships", "Six shps", "Calm seas", "Five ships", "Four ships"}
    wait_for(lambda: set(tab.texts("#timeline .title")) == titles, "every version")
    shown = [it for it in tab.texts("#timeline .title") if it != "Calm seas"]
    assert shown == ["Six ships", "Six shps", "Five ships", "Four ships"]
    assert tab.text("#timeline").count("does not stand by") == 4


def one_timeline_is_searched_and_marks_what_is_new_or_read(desk: Desk) -> None:
    tab, port, court = desk.tab, Feed(desk, "Port News"), Feed(desk, "Court Watch")
    strike, ruling, quay = "Strike in Łódź", "The ruling", "The quay"
    port.post(strike, "A strike.")
    # Once its edition has come, it is older than the next follow.
    port.follow()
    await_titles(desk, strike)
    unfollow_all(desk)
    await_titles(desk)
    follow(desk, port, court)
    await_titles(desk, strike)
    tab.click("#feeds .feed:last-child button")
    tab.shows("#feed-notes", "Not found")
    tab.driver.back()
    court.post(ruling, "A ruling.")
    await_titles(desk, ruling, strike)
    port.post(quay, "A quay.")
    await_titles(desk, quay, ruling, strike)
    await_ready(desk, 3)
    assert tab.texts("#timeline .is-new .title") == [quay, ruling]
    tab.shows("#new-count", "2")
    tab.check_accessibility()

    tab.click("#story-search")
    tab.press("LODZ strike")
    await_titles(desk, strike)
    tab.press(Keys.ESCAPE)
    await_titles(desk, quay, ruling, strike)
    tab.resize(NARROW[0], 640)
    tab.press(Keys.ARROW_DOWN, Keys.ARROW_DOWN)
    for leave in (partial(tab.press, Keys.ESCAPE), tab.driver.back):
        top = f"Math.round({query(opener(ruling))}.getBoundingClientRect().top)"
        before = tab.value(top)
        tab.press(Keys.ENTER)
        tab.shows("#viewer pre", "A ruling")
        assert is_in_view(desk, "#item-name") and is_in_view(desk, "#viewer pre")
        leave()
        tab.shows(row(ruling), "Read")
        tab.until("!history.state?.depth")
        assert tab.has_focus(opener(ruling)) and abs(tab.value(top) - before) <= 1
    tab.check_fit()

    tab.click("#feeds .feed:last-child button")
    await_titles(desk, quay, strike)
    tab.click(opener(strike))
    tab.shows("#viewer pre", "A strike")
    tab.driver.back()
    tab.shows("#timeline-title", "Port News")
    tab.driver.back()
    tab.shows("#timeline-title", "All stories")
    assert tab.value("location.href") == tab.value("location.origin") + "/"

    desk.tidy()
    await_titles(desk, quay, ruling, strike)
    assert tab.texts("#timeline .is-read .title") == [ruling, strike]
    tab.click("#feeds .new button")
    await_titles(desk, quay)
    tab.click("#mark-read")
    tab.shows("#timeline-status", "None is known to be new")
    assert not tab.text("#new-count")
    unfollow_all(desk)


def like_names_differ_and_hostile_ones_stay_text(desk: Desk) -> None:
    tab = desk.tab
    feeds = [Feed(desk, it) for it in ("The Times", "The Tim\u0435s", HOSTILE)]
    paste_addresses(desk, f"{feeds[1].address}\n{feeds[0].address[:-1]}")
    tab.shows("#follow-error", "damaged")
    assert "2 of 2" in tab.text("#follow-error") and not tab.sees("#feeds")
    for feed in feeds:
        feed.post(HOSTILE, "text")
    follow(desk, *feeds)
    await_ready(desk, 3)
    assert len(set(tab.texts("#timeline .fingerprint"))) == 2
    assert tab.text("#timeline").count("has a name like this one") == 2
    assert tab.text("#timeline").count("<img src=x") == 4
    assert "\u202e" not in tab.text() and not tab.value(f"{every('#room img')}.length")
    tab.check_fit()
    for place in (3, 4, 5):
        tab.click(f"#feeds li:nth-child({place}) button")
        tab.until(
            f"{query('#feeds [aria-current]')} == {query(f'#feeds li:nth-child({place}) button')}"
        )
        assert tab.sees("#feed-notes .fingerprint")
    assert "has a name like this one" in tab.text("#feed-notes")
    tab.check_fit()
    tab.check_accessibility()
    unfollow_all(desk)


def a_reporter_makes_a_feed_and_is_steered_before_posting(desk: Desk) -> None:
    tab = desk.tab
    desk.review(desk.write("scoop.txt", b"the scoop"))
    desk.confirm()
    tab.click(f"{NEWEST} .to-feed")
    tab.shows("#rare-lane", "--lane reader")
    tab.click("#new-feed summary")
    tab.fill("#feed-name", "Quay News")
    desk.pick("#create-feed", safe := desk.subfolder("Safe"))
    tab.shows("#feed-address code")
    address = tab.text("#feed-address code")
    assert run("feed", "address", "--feed", safe / "Quay News.feed").strip() == address
    tab.fill("#post-title", "The scoop")
    tab.click("#post-copies")
    tab.press(Keys.ARROW_UP)
    tab.check_fit()
    tab.check_accessibility()
    tab.click("#send-post")
    tab.shows("#question", "Few clients use the desk lane")
    assert tab.has_focus("#question-no") and "Waiting" in tab.text("#question")
    tab.click("#question-yes")
    tab.shows("#question", "Post this?")
    for words in (
        "The scoop",
        "Quay News",
        "scoop.txt",
        "2 copies",
        "corrects nothing",
    ):
        assert words in tab.text("#question"), words
    tab.click("#question-yes")
    tab.shows(NEWEST, "Posted as no. 1")

    desk.call("follow", text=address)
    tab.click("#stories-tab")
    tab.click("#timeline [aria-label='Open The scoop']")
    tab.click("#other-copy")
    tab.shows("#item-posts", "Quay News")
    tab.click("#view")
    tab.shows("#viewer pre", "the scoop")

    tab.click("#post-tab")
    tab.click("#list-entries")
    tab.click("#question-yes")
    tab.click("#entries [aria-label='Correct no. 1, The scoop']")
    tab.shows("#correcting", "The scoop")
    tab.check_fit()
    tab.check_accessibility()
    tab.fill("#post-title", "The whole scoop")
    tab.click("#send-post")
    tab.click("#question-yes")
    tab.shows("#question", "Corrects no. 1: “The scoop”")
    tab.click("#question-yes")
    tab.shows(NEWEST, "Posted as no. 2")
    tab.click("#stories-tab")
    tab.press(Keys.ESCAPE)
    await_titles(desk, "The whole scoop")
    assert "Title corrected" in tab.text("#timeline")
    unfollow_all(desk)


def kept_stories_are_read_offline_and_others_say_why_not(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Kept News")
    feed.post("Kept story", "text")
    feed.post("Long story", os.urandom(3 * MEGABYTE).hex())
    feed.follow()
    keep(desk, megabytes=2)
    assert (desk.home / "kept-stories").stat().st_size <= 2 * MEGABYTE
    await_ready(desk, 2)
    tab.click(opener("Kept story"))
    tab.shows("#viewer pre", "text")

    def unlock() -> None:
        for typed, selector, outcome in [
            ("not the passphrase", "#keeping-error", "wrong"),
            (PASSPHRASE, "#timeline", "Kept story"),
        ]:
            assert "Kept News" not in tab.text() and tab.has_focus("#passphrase")
            tab.fill("#passphrase", typed)
            tab.press(Keys.ENTER)
            tab.shows(selector, outcome)
        assert not tab.sees(".is-read")
        tab.click(opener("Kept story"))
        tab.shows("#viewer pre", "text")
        tab.click("#to-list")
        tab.click(opener("Long story"))

    desk.reopen("desk", "--offline", state="Offline")
    tab.check_accessibility()
    unlock()
    tab.shows(f"{row('Long story')} .error", "not kept")
    tab.check_fit()
    tab.check_accessibility()

    with desk.cut_off():
        desk.reopen("desk", state="")
        unlock()
        tab.shows(row("Long story"), "Waiting for the network")
        assert tab.sees(f"{row('Long story')} progress")
        tab.check_accessibility()
        tab.click(f"{row('Long story')} [aria-label^=Cancel]")
        assert "Waiting" not in tab.text("#timeline")
        assert tab.has_focus(opener("Long story"))
    tab.shows(row("Long story"), "Ready")
    assert not tab.sees("#item")
    desk.call("keep", passphrase=None)


def a_story_that_was_never_on_the_screen_is_new_after_a_restart(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Night News")
    feed.post("Seen", "text")
    feed.follow()
    keep(desk, megabytes=2)
    await_titles(desk, "Seen")
    await_seen(desk, "Seen")
    tab.click("#publish-tab")
    feed.post("Unseen", "more text")
    wait_for(lambda: desk.call("stories")["matches"] == 2, "the story")
    for count in (1, 0):
        desk.reopen("desk", "--offline", state="Offline")
        tab.click("#stories-tab")
        tab.fill("#passphrase", PASSPHRASE)
        tab.press(Keys.ENTER)
        await_titles(desk, "Unseen", "Seen")
        assert tab.texts("#timeline .is-new .title") == ["Unseen"][:count]
        await_seen(desk, "Unseen")
    tab.click("#feeds .new button")
    tab.shows("#timeline-status", "cannot be looked for")


def a_story_on_its_way_shows_progress_and_can_be_cancelled(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Slow News")
    text = "\n\n".join(os.urandom(50).hex() for _ in range(20_000))
    key = desk.publish(desk.write("long.md", text.encode()))
    feed.command("post", "--title", "Long read", stdin=key)
    feed.follow()
    tab.shows(f"{row('Long read')} progress")
    tab.shows(row("Long read"), "Arriving")
    tab.click(opener("Long read"))
    tab.until(f"{query('#viewer progress')}?.value > 0")
    assert is_in_view(desk, "#viewer progress")
    tab.check_accessibility()
    tab.click("#viewer [aria-label^=Cancel]")
    assert not tab.sees("#viewer") and tab.sees("#view")
    unfollow_all(desk)


def a_fast_start_shows_its_end_and_waits_allow_for_it(desk: Desk) -> None:
    tab = desk.tab
    assert not tab.sees("#fast-left") and not tab.sees("#fast-start")
    small = desk.publish(desk.write("small.bin", os.urandom(5 * MEGABYTE)))
    desk.reopen("reader", "--no-steady", "--no-pass")
    tab.shows("#fast-left", "more, then 287 kB/s")
    burst = r"Fast visit: 590 kB/s for up to (1:\d\d|2:0\d|2:10) more, then 287 kB/s"
    assert re.fullmatch(burst, tab.text("#fast-left"))
    tab.shows("#fast-start", "whether you read or not")
    tab.check_fit()
    tab.check_accessibility()
    desk.look_up(small)
    assert re.fullmatch(r"about \d\d? seconds", tab.text("#item-wait"))
    assert not re.search("fast|speed", " ".join(tab.texts("button")), re.IGNORECASE)
    desk.save()

    # The end is ten minutes away, so the page is told that one second is left.
    tab.value("""(window.fetch = ((real) => async (path, ...rest) => {
      const reply = await real(path, ...rest);
      if (path != "/api/state") return reply;
      const state = await reply.json();
      Object.assign(state.fastStart, {secondsLeft: 1, rate: 1e6, steps: [[1e6, 1]]});
      return Response.json(state, reply);
    })(window.fetch.bind(window)), null)""")
    tab.shows("#fast-left", "0:01")
    tab.shows("#item-wait", "about 2 minutes")


def fill_room(desk: Desk) -> None:
    """Made-up stories, for screenshots."""
    names = ("Harbour Post", "Court Watch", "Valley Radio")
    post, court, radio = feeds = [Feed(desk, name) for name in names]
    text = "An example, and no true story. " * 12 + "\n\n"
    post.post("Port authority knew of the cracked quay for four years", text * 9)
    court.post("Day 2: the contracts that nobody signed", text * 30)
    radio.post("Water rationing ends in the upper valley", text * 5)
    follow(desk, *feeds)
    await_ready(desk, 3)
    post.post("The inspection logs, 2019 to 2026", text * 900)
    court.post("Day 3: the engineer's testimony, in full", text * 120)
    title = "Port authority knew of the cracked quay for five years"
    post.post(title, text * 10, "--replaces", 1)
    desk.tab.shows(row(title), "Ready")
    await_ready(desk, 5)
    keep(desk, megabytes=20)
    desk.tab.click(opener("Day 2: the contracts that nobody signed"))
    desk.tab.shows("#viewer")
    desk.tidy()
    await_ready(desk, 5)
    desk.tab.click("#timeline-title")


SUITES = [
    Suite(
        "desk",
        [a_second_correction_of_one_entry_replaces_the_first],
        has_own_network=True,
    ),
    Suite("reader", [a_story_on_its_way_shows_progress_and_can_be_cancelled]),
    Suite("desk", [a_reporter_makes_a_feed_and_is_steered_before_posting]),
    *(
        Suite("desk", [case], starts_fast=True)
        for case in (
            stories_arrive_with_their_source_and_corrections,
            one_timeline_is_searched_and_marks_what_is_new_or_read,
            like_names_differ_and_hostile_ones_stay_text,
            a_story_that_was_never_on_the_screen_is_new_after_a_restart,
        )
    ),
    Suite(
        "desk",
        [
            kept_stories_are_read_offline_and_others_say_why_not,
            a_fast_start_shows_its_end_and_waits_allow_for_it,
        ],
        can_be_cut=True,
    ),
]
