"""A correction goes out with the file that the reporter meant, and its readers notice it."""

from __future__ import annotations

from selenium.webdriver.common.keys import Keys
from testnet import run

from .browser import query
from .desk import NEWEST, Desk, Suite
from .stories import Feed, await_ready, await_titles, opener, row, unfollow_all


def value(desk: Desk, name: str) -> str:
    return str(desk.tab.value(f"{query(f'#post-{name}')}.value"))


def list_entries(desk: Desk, feed: Feed) -> None:
    desk.tab.click("#post-tab")
    desk.pick("#choose-feed", feed.file)
    desk.tab.click("#list-entries")
    desk.tab.click("#question-yes")
    desk.tab.shows("#entries button")


def press_correct(desk: Desk, number: int) -> None:
    desk.tab.click(f"#entries [aria-label^='Correct no. {number},']")


def type_number(desk: Desk, number: int) -> None:
    desk.tab.click("#post-replaces")
    desk.tab.press(Keys.END, Keys.BACKSPACE, str(number))


def last_question(desk: Desk) -> str:
    desk.tab.click("#send-post")
    desk.tab.click("#question-yes")
    desk.tab.shows("#question", "Post this?")
    return desk.tab.text("#question")


def a_correction_takes_nothing_from_a_post_that_is_going_out(desk: Desk) -> None:
    """B3005."""
    tab, feed = desk.tab, Feed(desk, "Dock News")
    ships = feed.post("Four ships", "ships")
    storm = desk.publish(desk.write("storm.txt", b"storm"))
    list_entries(desk, feed)
    tab.fill("#post-title", "A storm")
    tab.fill("#post-key", storm)
    last_question(desk)
    desk.start("#question-yes")
    press_correct(desk, 1)
    assert (value(desk, "title"), value(desk, "key")) == ("Four ships", ships)
    tab.fill("#post-title", "Five ships")
    tab.shows(NEWEST, "Posted as no. 2")
    assert (value(desk, "key"), value(desk, "replaces")) == (ships, "1")
    assert "It keeps the file of no. 1." in last_question(desk)
    tab.click("#question-no")
    tab.fill("#post-key", storm)
    assert "It changes the file. Followers will get “storm.txt”" in last_question(desk)
    tab.click("#question-no")


def a_typed_number_brings_its_own_entrys_key_or_none(desk: Desk) -> None:
    """B3005."""
    feed = Feed(desk, "Pier News")
    feed.post("5 million", "five")
    newer = feed.post("3 million", "three", "--replaces", 1)
    list_entries(desk, feed)
    press_correct(desk, 1)
    desk.tab.fill("#post-title", "Three million")
    type_number(desk, 2)
    assert (value(desk, "title"), value(desk, "key")) == ("Three million", newer)
    type_number(desk, 3)
    assert value(desk, "key") == ""
    desk.tab.fill("#post-key", typed := desk.publish(desk.write("two.txt", b"two")))
    type_number(desk, 2)
    assert value(desk, "key") == typed


def numbers_may_be_typed_in_persian_or_arabic_digits(desk: Desk) -> None:
    """B5048."""
    desk.tab.click("#post-tab")
    desk.pick("#choose-feed", Feed(desk, "Bay News").file)
    for name, typed in (("copies", "\u06f1\u06f2"), ("replaces", "\u0661\u0662")):
        desk.tab.click(f"#post-{name}")
        desk.tab.press(Keys.END, Keys.BACKSPACE, typed)
        assert value(desk, name) == "12"


def a_form_that_changes_while_it_is_checked_is_not_posted(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Quay News")
    feed.post("Six shps", "ships")
    list_entries(desk, feed)
    press_correct(desk, 1)
    tab.fill("#post-title", "Six sheeps")
    tab.value(f"""void (window.fetch = ((real) => (path, ...rest) => {{
      if (path == "/api/review-post") {query("#post-title")}.value = "Six ships";
      return real(path, ...rest);
    }})(window.fetch.bind(window)))""")
    tab.click("#send-post")
    tab.click("#question-yes")
    tab.shows("#post-error", "the form was changed")
    assert "Six ships" in last_question(desk)
    tab.click("#question-no")


def a_retraction_in_the_title_alone_is_new(desk: Desk) -> None:
    """B3006. The second comes while its story is still open."""
    tab, feed = desk.tab, Feed(desk, "Court Watch")
    key = feed.post("Mayor charged", "text")
    feed.follow()
    await_ready(desk, 1)
    tab.click(opener("Mayor charged"))
    tab.click("#close")
    tab.shows(row("Mayor charged"), "Read")
    feed.command("post", "--title", "RETRACTED", "--replaces", 1, stdin=key)
    await_titles(desk, "RETRACTED")
    assert tab.texts("#timeline .is-new .title") == ["RETRACTED"]
    tab.shows("#new-count", "1")
    listed = run("stories", "--home", desk.home, "--new")
    assert "corrects 1\n  Feed:  Court Watch\n  Title: RETRACTED" in listed

    tab.click(opener("RETRACTED"))
    tab.shows("#viewer pre", "text")
    feed.command("post", "--title", "WITHDRAWN", "--replaces", 2, stdin=key)
    tab.shows("#item-name", "WITHDRAWN")
    tab.click("#close")
    await_titles(desk, "WITHDRAWN")
    assert tab.texts("#timeline .is-new .title") == ["WITHDRAWN"]
    unfollow_all(desk)


SUITES = [
    Suite(
        "desk",
        [
            a_correction_takes_nothing_from_a_post_that_is_going_out,
            a_typed_number_brings_its_own_entrys_key_or_none,
            a_form_that_changes_while_it_is_checked_is_not_posted,
            numbers_may_be_typed_in_persian_or_arabic_digits,
        ],
    ),
    Suite("desk", [a_retraction_in_the_title_alone_is_new], starts_fast=True),
]
