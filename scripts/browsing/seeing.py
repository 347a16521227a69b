"""B5040 and B5041. A story is new until its title has been on the screen."""

from __future__ import annotations

from selenium.webdriver.common.keys import Keys

from . import keeping
from .browser import NARROW, WIDE, query, wait_for
from .desk import Desk, Suite
from .stories import (
    PASSPHRASE,
    Feed,
    await_seen,
    await_titles,
    follow,
    keep,
    opener,
    unfollow_all,
)
from .visitor import Visitor, at_site
from .ways import second_tab


def new_titles(desk: Desk) -> list[str]:
    return desk.tab.texts("#timeline .is-new .title")


def await_count(desk: Desk, count: int) -> None:
    wait_for(lambda: desk.call("stories")["matches"] == count, f"{count} stories")


def store_now(desk: Visitor, feed: Feed) -> None:
    """Following a feed again changes nothing, but does not wait for the vault's timer."""
    desk.call("follow", text=feed.address)


def new_after_a_reload(desk: Visitor, stories: int) -> list[str]:
    keeping.reload(desk)
    keeping.unlock(desk.tab)
    desk.tab.click("#stories-tab")
    wait_for(lambda: len(desk.tab.texts("#timeline .title")) == stories)
    return new_titles(desk)


def forget_all(desk: Visitor) -> None:
    unfollow_all(desk)
    desk.call("forget-kept")


def push_list_below_the_fold(desk: Desk) -> None:
    desk.tab.value(f"{query('#timeline')}.style.marginTop = '200vh'")


def a_retraction_that_comes_behind_an_open_story_stays_new(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Late News")
    feed.follow()
    keep(desk, megabytes=2)
    key = feed.post("Mayor charged", "one")
    feed.post("A storm", "two")
    await_seen(desk, "Mayor charged", "A storm")
    tab.click(opener("A storm"))
    tab.shows("#viewer pre", "two")
    feed.command("post", "--title", "RETRACTED", "--replaces", 1, stdin=key)
    tab.until(query(opener("RETRACTED")))

    desk.reopen("desk", "--offline", state="Offline")
    tab.click("#stories-tab")
    tab.fill("#passphrase", PASSPHRASE)
    tab.press(Keys.ENTER)
    await_titles(desk, "RETRACTED", "A storm")
    assert new_titles(desk) == ["RETRACTED"]


def marking_all_as_read_spares_a_correction_that_was_not_seen(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Noon News")
    feed.follow()
    push_list_below_the_fold(desk)
    key = feed.post("Mayor charged", "one")
    feed.post("A storm", "two")
    feed.command("post", "--title", "RETRACTED", "--replaces", 1, stdin=key)
    await_titles(desk, "RETRACTED", "A storm")
    tab.click("#mark-read")
    tab.shows("#timeline-title", "New stories")
    await_titles(desk, "RETRACTED")
    await_seen(desk, "RETRACTED")
    tab.click("#mark-read")
    await_titles(desk)
    unfollow_all(desk)


def a_story_opens_under_the_title_that_was_chosen(desk: Desk) -> None:
    tab, first, second = desk.tab, Feed(desk, "First"), Feed(desk, "Second")
    follow(desk, first, second)
    key = first.post("Four ships", "ships")
    second.command("post", "--title", "An armada", stdin=key)
    await_count(desk, 2)
    titles = [it["title"] for it in desk.call("stories")["stories"]]
    tab.click(opener(titles[1]))
    tab.shows("#viewer pre", "ships")
    assert tab.text("#item-name") == titles[1]
    tab.click("#close")
    tab.shows("#timeline .is-read")
    assert tab.texts("#timeline .is-read .title") == titles[1:]
    unfollow_all(desk)


@at_site
def stories_below_the_fold_are_new_after_a_reload(desk: Visitor) -> None:
    tab, feed = desk.tab, Feed(desk, "The Fold")
    tab.resize(NARROW[0], 640)
    feed.follow()
    keeping.keep(tab)
    feed.post("Seen", "one")
    await_seen(desk, "Seen")
    push_list_below_the_fold(desk)
    tab.value("scrollTo(0, 0)")
    feed.post("Unseen", "two")
    await_titles(desk, "Unseen", "Seen")
    store_now(desk, feed)

    assert new_after_a_reload(desk, stories=2) == ["Unseen"]
    tab.resize(*WIDE)
    forget_all(desk)


@at_site
def a_feed_of_another_tab_keeps_its_news(desk: Visitor) -> None:
    tab, own, other = desk.tab, Feed(desk, "The Quay"), Feed(desk, "The Pier")
    own.follow()
    keeping.keep(tab)
    with second_tab(desk) as second:
        keeping.unlock(second)
        second.shows("#vault-title", "are kept")
        other.follow()
    # This tab does not follow that feed. The story has appeared by the time that its own two have.
    other.post("Unseen", "two")
    for title in ("Seen", "Seen too"):
        own.post(title, title)
        await_seen(desk, title)
    store_now(desk, own)

    assert new_after_a_reload(desk, stories=3) == ["Unseen"]
    forget_all(desk)


@at_site
def while_follows_are_locked_it_cannot_tell_of_a_correction(desk: Visitor) -> None:
    tab, feed = desk.tab, Feed(desk, "The Lock")
    feed.follow()
    keeping.keep(tab)
    old = feed.post("Four ships", "four")
    feed.post("Five ships", "five", "--replaces", 1)
    await_titles(desk, "Five ships")
    store_now(desk, feed)

    keeping.reload(desk)
    desk.look_up(old)
    tab.shows("#item-posts", "cannot tell")
    assert "No feed that you follow" not in tab.text("#item-posts")
    tab.click("#stop")
    tab.shows("#question-no")
    assert "forgotten" not in tab.text("#question")
    tab.click("#question-no")
    keeping.unlock(tab)
    tab.shows("#item-posts", "Corrected by no. 2")
    assert "cannot tell" not in tab.text("#item-posts")
    forget_all(desk)


SUITES = [
    Suite(
        "desk",
        [
            marking_all_as_read_spares_a_correction_that_was_not_seen,
            a_story_opens_under_the_title_that_was_chosen,
            a_retraction_that_comes_behind_an_open_story_stays_new,
        ],
        starts_fast=True,
    ),
    *(
        Suite(
            "reader", [case], starts_fast=True, is_at_site=True, browsers=["chromium"]
        )
        for case in (
            stories_below_the_fold_are_new_after_a_reload,
            a_feed_of_another_tab_keeps_its_news,
            while_follows_are_locked_it_cannot_tell_of_a_correction,
        )
    ),
]
