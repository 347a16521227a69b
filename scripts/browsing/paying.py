"""What a reporter's allowance is spent on, and what the page says first."""

from __future__ import annotations

import os
from typing import Any

from testnet import run

from .browser import query, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite


def start_with_pass(desk: Desk, allowance: str) -> None:
    rationed = desk.folder / f"{os.urandom(4).hex()}.pass"
    grant = ["--allowance", allowance, "--output", rationed]
    run("testnet", "pass", "--dir", desk.net.dir, *grant)
    desk.reopen("desk", "--pass", rationed)


def a_stopped_publish_is_listed_and_is_not_paid_for_twice(desk: Desk) -> None:
    tab, film = desk.tab, desk.write("film.bin", os.urandom(4 * MEGABYTE))
    start_with_pass(desk, "20MiB")
    desk.review(film)
    assert "Cost: 4.0 MiB of the allowance, which leaves 16.0 MiB" in tab.text(
        "#summary"
    )
    desk.start("#confirm")
    desk.reach(1)
    desk.reopen("desk")
    tab.shows("#unpublished", "left unfinished")
    tab.check_accessibility()
    desk.review(film)
    assert "which leaves 16.0 MiB. An earlier try has paid" in tab.text("#summary")
    desk.confirm()
    tab.until(f"{query('#unpublished-card')}.hidden")
    assert (desk.home / "saved-progress").exists()
    tab.click(f"{NEWEST} .key button")
    wait_for(lambda: not (desk.home / "saved-progress").exists())
    desk.review(desk.write("tip.txt", b"twelve bytes"))
    assert "0.5 MiB of the allowance, which leaves 15.5 MiB" in tab.text("#summary")

    desk.review(desk.write("other.bin", os.urandom(4 * MEGABYTE)))
    desk.start("#confirm")
    desk.reach(1)
    desk.tidy()
    tab.click("#forget-unpublished")
    tab.click("#question-yes")
    tab.until(f"{query('#unpublished-card')}.hidden")
    assert not (desk.home / "saved-progress").exists()


def keys_that_are_left_in_the_home_are_told_of_and_counted(desk: Desk) -> None:
    tab, notes = desk.tab, [desk.write(f"{it}.txt", os.urandom(9)) for it in "abc"]
    for note in notes[:2]:
        desk.review(note)
        desk.confirm()
    tab.shows(f"{NEWEST} .key", "Until you copy")
    desk.stop()
    tab.shows("#locked")
    tab.click(f"{NEWEST} .key button")
    tab.shows(f"{NEWEST} .key", "The client stopped first")
    assert "nobody can" not in tab.text()
    tab.go("about:blank")
    tab.go(desk.link())
    tab.shows("#unpublished", "2 finished publishes have keys")
    assert "unfinished" not in tab.text("#unpublished")

    desk.review(notes[2])
    key = desk.confirm()
    desk.review(desk.write("long.bin", os.urandom(30 * MEGABYTE)))
    desk.start("#confirm")
    desk.reach(1)
    tab.click("#forget-unpublished")
    tab.shows("#question-title", "Forget 2 keys?")
    tab.click("#question-yes")
    tab.until(f"{query('#unpublished-card')}.hidden")
    # What the listed publishes need has stayed: a checkpoint and its stamp each, and one's mark.
    assert len(list((desk.home / "saved-progress").iterdir())) == 5
    desk.steer("Pause")
    desk.review(notes[2])
    assert desk.confirm() == key
    tab.click(f"{NEWEST} .key button")
    tab.shows(f"{NEWEST} .key", "nobody can make it again")
    assert len(list((desk.home / "saved-progress").iterdir())) == 2


def an_old_key_takes_nothing_of_a_later_publish_with_it(desk: Desk) -> None:
    tab = desk.tab

    def rows() -> Any:
        return desk.call("state")["transfers"]

    def copy_key(index: int) -> None:
        assert not desk.call("steer", transfer=rows()[index]["id"], action="copied")

    start_with_pass(desk, "20MiB")
    for text in (b"first", b"second", b"third"):
        desk.review(desk.write("draft.bin", text))
        desk.confirm()
    wait_for(lambda: [it["resumable"] for it in rows()] == [False, False, True])
    copy_key(0)
    assert rows()[2]["resumable"] and (desk.home / "saved-progress").exists()

    desk.review(draft := desk.write("draft.bin", os.urandom(8 * MEGABYTE)))
    desk.start("#confirm")
    desk.reach(MEGABYTE)
    desk.steer("Pause")
    wait_for(lambda: not rows()[2]["resumable"], "the replaced checkpoint is disowned")
    copy_key(2)
    desk.review(draft)
    assert "An earlier try has paid" in tab.text("#summary")


def a_running_post_is_not_left_unfinished(desk: Desk) -> None:
    tab, feed = desk.tab, desk.folder / "quay.feed"
    run("feed", "create", "--output", feed, "--name", "Quay News")
    key = desk.publish(desk.write("story/a.txt", b"Four ships").parent)
    start_with_pass(desk, "20MiB")
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed)
    tab.fill("#post-title", "Four ships")
    tab.fill("#post-key", key)
    tab.click("#send-post")
    tab.shows("#question", "safer to post later")
    tab.click("#question-yes")
    tab.shows("#question", "Post this?")
    question = tab.text("#question")
    tab.click("#question-yes")

    def is_posted() -> bool:
        assert desk.call("unfinished-publishing") is None
        return "Posted as" in tab.text(NEWEST)

    wait_for(is_posted)
    assert "“story”, at most" in question


def a_post_is_priced_first_and_keeps_its_draft_if_it_fails(desk: Desk) -> None:
    tab, feed = desk.tab, desk.folder / "quay.feed"
    run("feed", "create", "--output", feed, "--name", "Quay News")
    key = desk.publish(desk.write("story.bin", os.urandom(1000)))
    post = ["--home", desk.publisher, "--feed", feed, "--title", "Four ships"]
    run("feed", "post", *post, stdin=key)
    start_with_pass(desk, "20MiB")
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed)
    tab.fill("#post-title", "Five ships")
    tab.fill("#post-key", key)

    def type_in(field: str, number: int) -> None:
        tab.click(field)
        tab.control("a")
        tab.press(str(number))

    type_in("#post-replaces", 1)

    def send(copies: int) -> None:
        type_in("#post-copies", copies)
        tab.click("#send-post")
        tab.shows("#question", "safer to post later")
        tab.click("#question-yes")

    send(24)
    tab.shows("#post-error", "Nothing was posted")
    assert "reporter1" in tab.text("#post-error")
    send(3)
    tab.shows("#question", "Post this?")
    for words in ("Quay News", "story.bin", "no. 1: “Four ships”", "Cost: 3.0 MiB"):
        assert words in tab.text("#question"), words
    tab.check_fit()
    tab.check_accessibility()
    run("feed", "close", "--home", desk.publisher, "--feed", feed, "--yes")
    tab.click("#question-yes")
    tab.shows(NEWEST, "closed")
    assert tab.value(f"{query('#post-title')}.value") == "Five ships"
    assert tab.value(f"{query('#post-key')}.value") == key


def a_post_behind_one_with_more_copies_says_so_and_goes_on(desk: Desk) -> None:
    """B1840. The story's copy takes far longer than the other post."""
    tab, feed = desk.tab, desk.folder / "pier.feed"
    run("feed", "create", "--output", feed, "--name", "Pier News")
    memo = desk.publish(desk.write("memo.bin", os.urandom(1000)))
    film = desk.publish(desk.write("film.bin", os.urandom(8 * MEGABYTE)))
    start_with_pass(desk, "40MiB")
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed)
    tab.fill("#post-title", "Film")
    tab.fill("#post-key", film)
    tab.value(f"{query('#post-copies')}.value = 2")
    tab.click("#send-post")
    for question in ("safer to post later", "Post this?"):
        tab.shows("#question", question)
        tab.click("#question-yes")
    wait_for(lambda: any(desk.home.glob("saved-progress/*")), "its copy has begun")
    post = ["--home", desk.publisher, "--feed", feed, "--title", "Memo"]
    run("feed", "post", *post, "--copies", 5, stdin=memo)
    tab.shows(NEWEST, "Posted as no. 2")
    assert "more than was said" in tab.text(NEWEST)


def tokens_that_stand_out_are_spent_only_after_a_question(desk: Desk) -> None:
    tab, stewards = desk.tab, desk.net.dir / "stewards"
    rationed, feed = desk.folder / "marked.pass", desk.folder / "dock.feed"
    grant = ["--allowance", "2MiB", "--output", rationed]
    run("testnet", "pass", "--dir", desk.net.dir, *grant)
    # The third steward runs, but cannot write its ledger, and so signs nothing.
    ledger = stewards / "2" / "passes.ledger"
    ledger.unlink()
    ledger.mkdir()
    desk.reopen("desk", "--pass", rationed)
    tab.shows("#warnings", "would stand out")

    def answer(button: str) -> None:
        tab.shows("#question-title", "would stand out")
        assert "has one publisher" in tab.text("#question-text")
        tab.click(button)

    desk.review(desk.write("note.txt", b"twelve bytes"))
    tab.click("#confirm")
    answer("#question-no")
    assert tab.sees("#confirm") and desk.call("state")["transfers"] == []
    tab.click("#confirm")
    answer("#question-yes")
    tab.shows(f"{NEWEST} code")
    desk.keys.append(tab.text(f"{NEWEST} code"))

    run("feed", "create", "--output", feed, "--name", "Dock News")
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed)
    tab.fill("#post-title", "A note")
    tab.fill("#post-key", desk.keys[-1])
    for button in ("#question-no", "#question-yes"):
        assert len(desk.call("state")["transfers"]) == 1
        tab.click("#send-post")
        tab.shows("#question", "safer to post later")
        tab.click("#question-yes")
        answer(button)
    tab.shows("#question", "Post this?")
    tab.click("#question-yes")
    tab.shows("#post .allowance", "0.5 MiB of 2.0 MiB is left")


SUITES = [
    Suite("desk", [case])
    for case in (
        a_stopped_publish_is_listed_and_is_not_paid_for_twice,
        keys_that_are_left_in_the_home_are_told_of_and_counted,
        an_old_key_takes_nothing_of_a_later_publish_with_it,
        a_running_post_is_not_left_unfinished,
        a_post_is_priced_first_and_keeps_its_draft_if_it_fails,
    )
] + [
    Suite(
        "desk", [a_post_behind_one_with_more_copies_says_so_and_goes_on], is_slow=True
    ),
    Suite(
        "desk",
        [tokens_that_stand_out_are_spent_only_after_a_question],
        has_own_network=True,
    ),
]
