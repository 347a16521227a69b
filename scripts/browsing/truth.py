"""The page shows what a file says, or says what it leaves out, and asks one thing at a time."""

from __future__ import annotations

import os
import re
from functools import partial

from selenium.webdriver.common.keys import Keys

from .articles import INSIDE
from .browser import Tab, query, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite
from .samples import page_saying, pdf, png, write_noise
from .stories import PASSPHRASE, Feed, keep, row


def show(desk: Desk, name: str, content: bytes) -> None:
    desk.look_up(desk.publish(desk.write(name, content)))
    desk.tab.shows("#item-name", name)
    if not desk.tab.sees("#viewer"):
        desk.tab.click("#view")


def lines_and_lists_keep_their_numbers(desk: Desk) -> None:
    tab = desk.tab
    show(desk, "mac.csv", b"Alice,10\r20,30\r")
    tab.shows("#viewer table")
    assert tab.texts("#viewer tbody td") == ["Alice", "10", "20", "30"]
    show(desk, "mac.txt", b"Alice,10\r20,30\r")
    tab.shows("#viewer pre", "10\n20")
    source = (
        b"<ol type=a reversed><li value=12>x</ol><math><mfenced><mn>8</mfenced></math>"
    )
    show(desk, "lists.html", source)
    tab.until(f"{INSIDE}?.querySelector('ol[type=a][reversed] > li[value=\"12\"]')")
    assert "A formula is left out here" in tab.value(f"{INSIDE}.body.innerText")


def a_cut_picture_and_a_missing_track_are_named(desk: Desk) -> None:
    tab, whole = desk.tab, png(600, 600)
    show(desk, "cut.png", whole[: len(whole) // 2])
    tab.until(f"/cut short|cannot be shown/.test({query('#viewer')}.innerText)")
    write_noise(sound := desk.write("sound.wav", b""), 1)
    # With no sound card, Firefox fails as soon as it plays, and the error replaces the notice.
    tab.value("addEventListener('loadstart', (it) => it.target.pause(), true) ?? null")
    show(desk, "no-picture.mp4", sound.read_bytes())
    tab.shows("#viewer", "Only sound is played")


def only_a_picture_without_its_end_is_called_cut(desk: Desk) -> None:
    show(desk, "note.txt", b"any page will do")
    verdicts = desk.tab.value("""import("/cut-short.js").then(async ({isCutShort}) => {
      const canvas = Object.assign(document.createElement("canvas"), {width: 300, height: 300});
      const pen = canvas.getContext("2d");
      for (let at = 0; at < 300; at += 7) pen.strokeRect(at / 2, at / 3, at, at);
      const drawn = async (type) =>
        new Uint8Array(await (await new Promise((done) => canvas.toBlob(done, type))).arrayBuffer());
      const gif = Uint8Array.from(atob("R0lGODlhAQABAIAAAP///wAAACH5BAEAAAAALAAAAAABAAEAAAICRAEAOw=="), (it) => it.charCodeAt());
      const verdicts = [];
      for (const whole of [await drawn("image/jpeg"), await drawn("image/png"), gif]) {
        const trailed = Uint8Array.from([...whole, ...new Uint8Array(100_000).fill(7)]);
        for (const content of [whole, trailed, whole.slice(0, -9)]) {
          verdicts.push(await isCutShort(async (from, to) => content.slice(from, to), content.length));
        }
      }
      return verdicts;
    })""")
    assert verdicts == [False, False, True] * 3, verdicts


def a_wait_counts_compression_and_what_has_arrived(desk: Desk) -> None:
    tab = desk.tab

    def wait_s() -> int:
        return int(re.findall(r"^about (\d+) seconds?$", tab.text("#item-wait"))[0])

    # The lane brings 2 MB in a minute.
    content = os.urandom(MEGABYTE) + bytes(20 * MEGABYTE)
    desk.look_up(desk.publish(desk.write("sparse.bin", content)))
    assert 25 < wait_s() < 45
    key = desk.publish(desk.write("dense.bin", os.urandom(MEGABYTE)))
    desk.look_up(key)
    tab.shows("#item-name", "dense.bin")
    whole_s = wait_s()
    desk.start()
    desk.reach(MEGABYTE // 3)
    desk.steer("Pause")
    wait_for(lambda: wait_s() < whole_s * 0.75)
    desk.reopen("reader")
    desk.look_up(key)
    assert whole_s * 0.1 < wait_s() < whole_s * 0.75


def a_folder_has_the_size_of_its_files(desk: Desk) -> None:
    for number in range(1000):
        desk.write(f"many/{number:070}.txt", b"x" * 129)
    desk.review(desk.files / "many")
    key = desk.confirm()
    desk.tab.shows(NEWEST, "129 kB")
    desk.look_up(key)
    desk.tab.until(f"{query('#item-size')}.innerText == '129 kB'")
    desk.save()
    assert "129 kB" in desk.tab.text(NEWEST)


def a_pdf_shows_values_and_says_when_a_number_is_unchecked(desk: Desk) -> None:
    tab = desk.tab
    field = "/Subtype/Widget/FT/Tx/V(95,000)/Rect[0 0 595 420]/AP<</N 5 0 R>>"
    form = pdf(
        [b""],
        catalog="/AcroForm<</NeedAppearances true>>",
        page=f"/Annots[<<{field}>>]",
    )
    show(desk, "form.pdf", form)
    tab.shows(".sheet .undrawn", "95,000")
    show(desk, "scan.pdf", pdf([page_saying(str(it), 33_000) for it in range(1, 25)]))
    tab.shows(".pdf .count", "of 24")
    assert not tab.sees(".unchecked")
    tab.click(".pdf .number")
    tab.control("a")
    tab.press("12", Keys.ENTER)
    tab.shows(".unchecked", "not checked")
    tab.click(".unchecked button")
    tab.until(f"{query('.unchecked')}.hidden")
    assert tab.text(".sheet .words").strip() == "12"


def a_damaged_key_closes_the_last_card(desk: Desk) -> None:
    key = desk.publish(desk.write("last.txt", b"the last file"))
    desk.look_up(key)
    desk.tab.shows("#item-name", "last.txt")
    desk.tab.fill("#key", key[:-9])
    desk.tab.click("#look-up")
    desk.tab.shows("#fetch-error", "key")
    assert not desk.tab.sees("#item")


def a_fourth_browser_download_is_refused_in_words(desk: Desk) -> None:
    tab = desk.tab
    desk.look_up(desk.publish(desk.write("film.bin", os.urandom(2_000_000))))

    def is_counted(downloads: str) -> bool:
        tab.click("#stop")
        tab.shows("#question", "Stop")
        question = tab.text("#question")
        tab.click("#question-no")
        return downloads in question

    for downloads in ("1 download", "2 downloads", "3 downloads"):
        tab.click("#download")
        wait_for(partial(is_counted, downloads))
    tab.click("#download")
    tab.shows("#item-error", "Use Save")
    tab.click("#stop")
    tab.shows("#question", "3 downloads")
    tab.click("#question-yes")
    tab.shows("#locked", "has stopped")


def requests_that_wait_for_the_network_hold_up_no_other(desk: Desk) -> None:
    tab, key = desk.tab, desk.publish(desk.write("late.txt", b"text"))
    with desk.cut_off():
        tab.value(f"""import("/http.js").then(({{call}}) => {{
          window.names = [];
          const open = () => call("open", {{key: "{key}"}}, {{signal: new AbortController().signal}});
          for (let count = 0; count < 8; count++) open().then((it) => it.name, String).then((it) => names.push(it));
        }})""")
        tab.click("#stop")
        tab.shows("#question", "Stop")
        tab.click("#question-no")
        assert tab.value("names") == []
    tab.until("names.length === 8")
    assert tab.value("names") == ["late.txt"] * 8


def a_stop_says_that_it_cannot_save_and_a_story_says_when_it_is_kept(
    desk: Desk,
) -> None:
    tab, feed = desk.tab, Feed(desk, "Port News")
    feed.post("Memo", "text")
    desk.call("follow", text=feed.address)
    tab.click("#stories-tab")
    tab.shows(row("Memo"), "Ready")
    assert "Kept" not in tab.text(row("Memo"))
    keep(desk, 1)
    tab.shows(row("Memo"), "Kept")
    stories = desk.home / "kept-stories"
    stories.unlink()
    stories.mkdir()
    for answer in ("#question-no", "#question-yes"):
        tab.click("#stop")
        tab.shows("#question", "Stop the client?")
        tab.click("#question-yes")
        tab.shows("#question", "could not be saved")
        if answer == "#question-yes":
            stories.rmdir()
        tab.click(answer)
    tab.shows("#locked", "has stopped")


def a_correction_starts_from_the_title_as_written(desk: Desk) -> None:
    tab, feed, title = desk.tab, Feed(desk, "Port News"), "a\\b \u200fc"
    feed.post(title, "text")
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed.file)
    tab.click("#list-entries")
    tab.click("#question-yes")
    tab.click("#entries button")
    assert tab.value(f"{query('#post-title')}.value") == title


def a_question_never_takes_over_another(desk: Desk) -> None:
    tab = desk.tab
    tab.value("""import("/question.js").then(({ask}) => {
      window.answers = [];
      for (const title of ["First?", "Second?"]) ask(title, {yes: "Yes", no: "No"}).then((it) => answers.push([title, it]));
    })""")
    tab.shows("#question", "First?")
    tab.click("#question-yes")
    tab.shows("#question", "Second?")
    assert tab.has_focus("#question-no") and tab.value("answers") == [["First?", True]]
    tab.click("#question-no")
    tab.until("answers.length == 2 && !answers[1][1]")


def a_toast_that_outlasts_the_client_throws_nothing(desk: Desk) -> None:
    """B3223."""
    desk.tab.value("""Promise.all([import("/view.js"), import("/api.js")]).then(([view, api]) => {
      view.announce("Saving");
      api.lock("it has stopped");
      return new Promise((resolve) => setTimeout(resolve, 5500, null));
    })""")
    assert desk.tab.sees("#locked") and not desk.troubles()


def the_next_story_does_not_inherit_a_correction(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Dock News")
    key = feed.post("First", "text")
    desk.review(desk.write("other.txt", b"another story"))
    other = desk.confirm()
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed.file)
    for field, text in [("title", "Better"), ("key", key)]:
        tab.fill(f"#post-{field}", text)
    tab.click("#post-replaces")
    tab.press("1")
    tab.click("#send-post")
    tab.click("#question-yes")
    tab.shows("#question", "Post this?")
    desk.start("#question-yes")
    tab.click("#transfers .to-feed")
    assert tab.value(f"{query('#post-key')}.value") == other
    assert tab.value(f"{query('#post-replaces')}.value") == ""


def a_stale_correction_is_refused_and_its_draft_is_guarded(desk: Desk) -> None:
    tab, feed = desk.tab, Feed(desk, "Pier News")
    key = feed.post("5 million", "five")
    feed.post("3 million", "three", "--replaces", 1)
    may_leave = "dispatchEvent(new Event('beforeunload', {cancelable: true}))"
    assert tab.value(may_leave)
    tab.click("#post-tab")
    desk.pick("#choose-feed", feed.file)
    for field, text in [("title", "Five million"), ("key", key), ("replaces", "1")]:
        tab.fill(f"#post-{field}", text)
    tab.click("#send-post")
    tab.click("#question-yes")
    tab.shows("#post-error", "newest version is entry 2.")
    assert "million" not in tab.text("#post-error")
    assert not tab.value(may_leave)


def a_summary_says_at_once_that_another_has_replaced_it(desk: Desk) -> None:
    desk.review(desk.write("one.txt", b"one"))
    first, desk.tab = desk.tab, Tab(desk.tab.driver, desk.link())
    try:
        desk.review(desk.write("two.txt", b"two"))
    finally:
        desk.tab.driver.close()
        desk.tab = first
        first.activate()
    first.shows("#publish-error", "Another tab")
    first.click("#review-again")
    first.shows("#summary", "one.txt")


def marking_all_as_read_outlasts_a_restart(desk: Desk) -> None:
    feed = Feed(desk, "Late News")
    desk.call("follow", text=feed.address)
    desk.call("keep", passphrase=PASSPHRASE)
    feed.post("Never on the screen", "text")
    wait_for(lambda: desk.call("stories", onlyNew=True)["matches"] == 1)
    desk.call("mark-read")
    desk.reopen("desk")
    desk.call("keep", passphrase=PASSPHRASE)
    assert [it["isNew"] for it in desk.call("stories")["stories"]] == [False]
    desk.call("keep", passphrase=None)


SUITES = [
    Suite(
        "desk",
        [
            lines_and_lists_keep_their_numbers,
            a_cut_picture_and_a_missing_track_are_named,
            only_a_picture_without_its_end_is_called_cut,
            a_damaged_key_closes_the_last_card,
            a_question_never_takes_over_another,
            a_toast_that_outlasts_the_client_throws_nothing,
            the_next_story_does_not_inherit_a_correction,
            a_stale_correction_is_refused_and_its_draft_is_guarded,
            a_summary_says_at_once_that_another_has_replaced_it,
            marking_all_as_read_outlasts_a_restart,
        ],
    ),
    Suite("reader", [a_wait_counts_compression_and_what_has_arrived]),
    Suite(
        "desk",
        [
            a_folder_has_the_size_of_its_files,
            a_pdf_shows_values_and_says_when_a_number_is_unchecked,
        ],
    ),
    Suite("reader", [a_fourth_browser_download_is_refused_in_words]),
    Suite("desk", [a_correction_starts_from_the_title_as_written]),
    Suite(
        "desk", [requests_that_wait_for_the_network_hold_up_no_other], can_be_cut=True
    ),
    Suite(
        "desk",
        [a_stop_says_that_it_cannot_save_and_a_story_says_when_it_is_kept],
        starts_fast=True,
    ),
]
