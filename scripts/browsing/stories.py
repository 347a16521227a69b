"""The reading room, and posting."""

from __future__ import annotations

import os
from dataclasses import dataclass

from selenium.webdriver.common.keys import Keys
from testnet import run

from .browser import every, query, wait_for
from .desk import NEWEST, Desk, Suite

HOSTILE = "<img src=x onerror=alert(1)>\u202e" + "W" * 120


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
        self.desk.tab.click("#stories-tab")
        self.desk.tab.paste("#address", f"Follow us: <{self.address}>.")
        self.desk.tab.until(f"!{query('#address')}.value")


def unfollow_all(desk: Desk) -> None:
    for feed in desk.call("stories", counts={}):
        desk.call("unfollow", text=feed["id"])


def await_ready(desk: Desk, count: int) -> None:
    desk.tab.until(f"{every('#feeds .ready')}.length == {count}")


def stories_arrive_with_their_source_and_corrections(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Harbour Post")
    key = feed.post("Four ships", "There were four ships.")
    desk.look_up(key)
    assert "No feed that you follow" in tab.text("#item-posts")
    tab.paste("#key", feed.address)
    tab.shows("#follow")
    tab.press(Keys.ENTER)
    await_ready(desk, 1)
    tab.click("#feeds [aria-label='Open Four ships']")
    tab.shows("#viewer pre", "four ships")
    assert "it has arrived" in tab.text("#item") and not tab.sees("#feeds")

    feed.post("Five ships", "There were five ships.", "--replaces", 1)
    tab.shows("#item-posts", "Corrected by no. 2: Five ships")
    tab.check_accessibility()
    tab.click("#close")
    assert tab.has_focus("[aria-label='Open Four ships']")
    await_ready(desk, 2)
    tab.click("#feeds .doubtful [aria-label^='Open the correction']")
    tab.shows("#viewer pre", "five ships")
    desk.look_up(key)
    tab.shows("#item-posts", "Posted by Harbour Post")
    tab.click("#item-posts button")
    tab.shows("#viewer pre", "five ships")

    feed.command("close", "--after", 1, "--yes")
    tab.shows("#item-posts", "does not stand by")
    tab.click("#stories-tab")
    tab.shows("#feeds", "closed this feed")
    tab.click("#feeds [aria-label^=Unfollow]")
    tab.click("#question-yes")
    tab.shows("#no-feeds")


def like_names_differ_and_hostile_ones_stay_text(desk: Desk) -> None:
    tab = desk.tab
    feeds = [Feed(desk, it) for it in ("The Times", "The Tim\u0435s", HOSTILE)]
    tab.click("#stories-tab")
    tab.paste("#address", feeds[0].address[:-1])
    tab.shows("#stories-error", "damaged")
    for feed in feeds:
        feed.post(HOSTILE, "text")
    for feed in feeds:
        feed.follow()
    await_ready(desk, 3)
    assert len(set(tab.texts("#feeds .fingerprint"))) == 3
    assert tab.text("#feeds").count("has a name like this one") == 2
    assert tab.text("#feeds").count("<img src=x") == 4
    assert "\u202e" not in tab.text() and not tab.value(f"{every('#feeds img')}.length")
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
    tab.click("#feeds [aria-label='Open The scoop']")
    tab.click("#other-copy")
    tab.shows("#item-posts", "Quay News")
    tab.click("#view")
    tab.shows("#viewer pre", "the scoop")


def kept_follows_come_back_and_a_ready_story_needs_no_network(desk: Desk) -> None:
    tab, feed, words = desk.tab, Feed(desk, "Kept News"), "four plain words here"
    feed.post("Kept story", "text")
    feed.follow()
    tab.click("#keeping-title")
    for field in ("#passphrase", "#passphrase-again"):
        tab.fill(field, words)
    tab.click("#keep")
    tab.shows("#keeping-title", "are kept")
    desk.reopen("desk")
    for typed, selector, outcome in [
        ("not the passphrase", "#keeping-error", "wrong"),
        (words, "#feeds", "Kept story"),
    ]:
        assert "Kept News" not in tab.text()
        tab.fill("#passphrase", typed)
        tab.press(Keys.ENTER)
        tab.shows(selector, outcome)
    await_ready(desk, 1)
    with desk.cut_off():
        tab.click("#feeds [aria-label='Open Kept story']")
        tab.shows("#viewer pre", "text")


def fill_room(desk: Desk) -> None:
    """Made-up stories, for screenshots."""
    post, court = Feed(desk, "Harbour Post"), Feed(desk, "Court Watch")
    post.post("Port authority knew of the cracked quay for four years", "An example.")
    court.post("Day 3: the engineer's testimony, in full", "An example.")
    post.post("The inspection logs, 2019 to 2026", "An example.")
    post.post("Port authority knew for five years", "An example.", "--replaces", 1)
    post.follow()
    court.follow()
    await_ready(desk, 4)
    wait_for(lambda: not desk.tab.text("#toast"))


SUITES = [
    Suite(
        "desk",
        [
            stories_arrive_with_their_source_and_corrections,
            a_reporter_makes_a_feed_and_is_steered_before_posting,
        ],
    ),
    Suite(
        "desk",
        [
            like_names_differ_and_hostile_ones_stay_text,
            kept_follows_come_back_and_a_ready_story_needs_no_network,
        ],
        can_be_cut=True,
    ),
]
