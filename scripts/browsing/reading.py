"""Looking keys up, listing folders and viewing files."""

from __future__ import annotations

import os
import select
import socket
import unicodedata

from selenium.webdriver.common.keys import Keys

from .browser import every, query
from .desk import Desk, Suite
from .samples import page_saying, pdf, write_noise

FILES = "#files .name"


def keys_work_as_mail_delivers_them(desk: Desk) -> None:
    tab = desk.tab
    key = desk.publish(desk.write("memo.txt", "Grüße, 世界".encode()))
    damaged = key[:40] + ("q" if key[40] != "q" else "p") + key[41:]
    tab.click("#fetch-tab")
    for text, words in [("hello", "No key found"), (damaged, "key is damaged")]:
        tab.fill("#key", text)
        tab.shows("#fetch-error", words)
    desk.look_up(f"> Here it is: {key[:70].upper()}\n> {key[70:].upper()}.\n> Regards")
    assert tab.text("#item-name") == "memo.txt" and "15 bytes" in tab.text("#item")
    tab.click("#look-up")
    tab.click("#view")
    tab.shows("#viewer pre", "Grüße, 世界")
    assert tab.text("#fetch-error") == "" and tab.text("#viewer [role=status]") == ""
    tab.check_accessibility()

    tab.click("#close")
    tab.paste("#key", key[:90])
    tab.shows("#fetch-error", "damaged")
    tab.paste("#key", key[90:])
    tab.shows("#item-name", "memo.txt")


def a_message_with_several_keys_offers_each(desk: Desk) -> None:
    tab, names = desk.tab, ("first.txt", "second.txt")
    keys = [desk.publish(desk.write(name, b"text")) for name in names]
    tab.click("#fetch-tab")
    tab.paste("#key", f"One: {keys[0]}\nTwo: {keys[1]}\nAgain: {keys[0]}")
    tab.shows("#keys-found", "2 keys")
    tab.click("#look-up")
    assert tab.has_focus("#keys button") and tab.text("#fetch-error") == ""
    for number, name in enumerate(names, 1):
        tab.click(f"#keys [aria-label='Look up key {number}']")
        tab.shows("#item-name", name)
    tab.check_accessibility()


def a_folder_is_sorted_searched_and_saved(desk: Desk) -> None:
    tab = desk.tab
    for number in range(250):
        desk.write(f"court/day {number % 5}/filing {number}.txt", b"filing %d" % number)
    hard = {
        "Résumé": "Résumé",
        "보고서": "보고서",
        "οδος": "ΟΔΌΣΤΡΩΜΑ",
        "istanbul": "İstanbul",
        "port lodz": "Łódź port",
    }
    for name in hard.values():
        desk.write(f"court/z/{unicodedata.normalize('NFD', name)}.txt", b"text")
    desk.look_up(desk.publish(desk.files / "court"))
    tab.shows("#matches", "6 items")
    desk.save("#files [aria-label='Save day 1']")
    assert len(os.listdir(desk.downloads / "day 1")) == 50
    tab.fill("#filter", "filing")
    tab.shows("#matches", "first 100 files")
    assert tab.texts(FILES)[:3] == [f"day 0/filing {it}.txt" for it in (0, 5, 10)]
    tab.click("#more")
    tab.shows("#matches", "first 200 files")
    for words, name in hard.items():
        tab.fill("#filter", words)
        tab.shows(FILES, unicodedata.normalize("NFD", name))
        assert tab.text("#matches").startswith("1 file ")
    tab.fill("#filter", "137 FILING")
    tab.shows(FILES, "137")
    tab.click("#files [aria-label^=Read]")
    tab.shows("#viewer pre", "filing 137")
    tab.driver.back()
    tab.until(f"{query('#viewer')}.hidden")
    assert tab.has_focus("#files [aria-label^=Read]")
    desk.save("#files [aria-label^=Save]")
    assert (desk.downloads / "filing 137.txt").read_bytes() == b"filing 137"
    desk.save()
    assert len(list(desk.downloads.glob("court/*/*"))) == 255


def a_long_list_suits_the_keyboard_and_a_phone(desk: Desk) -> None:
    tab, stem = desk.tab, "Witness_statement_" * 9
    for number in range(120):
        desk.write(f"{stem}/{stem}{number}.txt", b"statement %d" % number)
    desk.look_up(desk.publish(desk.files / stem))
    tab.shows("#matches", "showing 100")
    tab.click("#filter")
    tab.press(Keys.TAB * 5)
    assert tab.has_focus("#more")
    tab.press(Keys.ENTER)
    tab.until(f"{query('#more')}.hidden")
    assert tab.has_focus("#files li:nth-child(101) button")
    tab.press(Keys.HOME, Keys.PAGE_DOWN, Keys.ARROW_DOWN, Keys.ENTER)
    tab.shows("#viewer pre", "statement 11")
    tab.check_fit()
    tab.press(Keys.TAB * 3, Keys.ENTER)
    assert not tab.sees("#viewer") and tab.has_focus("#files li:nth-child(12) button")
    desk.save("#files [aria-label^=Save]")
    tab.check_fit()
    tab.check_accessibility()


def a_text_in_another_encoding_says_so(desk: Desk) -> None:
    texts = {
        "cp1251.txt": "Доклад".encode("cp1251"),
        "unmarked.txt": "Report".encode("utf-16-le"),
        "marked.txt": "Доклад".encode("utf-16"),
        "cut.txt": "報".encode() * 100_000,
    }
    for name, content in texts.items():
        desk.write(f"texts/{name}", content)
    desk.look_up(desk.publish(desk.files / "texts"))
    for name, is_shown in zip(texts, (False, False, True, True), strict=True):
        desk.tab.click(f"[aria-label='Read {name}']")
        desk.tab.shows("#viewer pre")
        assert ("in an encoding" in desk.tab.text("#viewer")) != is_shown
    desk.tab.click("#viewer .whole")
    desk.tab.until(f"{query('#viewer pre')}?.textContent.length == 100_000")


def a_player_seeks_without_fetching_what_lies_between(desk: Desk) -> None:
    # The lane would need five minutes to get there, which is twice a test's patience.
    write_noise(desk.write("hearing.wav", b""), 620)
    desk.look_up(desk.publish(desk.files / "hearing.wav"))
    desk.tab.click("#view")
    player = query("#viewer audio")
    desk.tab.until(f"{player}?.duration == 620")
    desk.tab.value(f"{player}.currentTime = 610")
    desk.tab.until(f"{player}.currentTime >= 610 && !{player}.seeking")
    desk.tab.click("#close")


def a_long_pdf_opens_at_its_first_page(desk: Desk) -> None:
    # As above, the whole file would take too long.
    tab, pages = desk.tab, [page_saying(f"Sheet {it}", 20_000) for it in range(1, 451)]
    desk.look_up(desk.publish(desk.write("filing.pdf", pdf(pages))))
    text = f"{query('#viewer .text')}?.textContent"
    tab.until(f"{text} == 'Sheet 1'")
    assert tab.text("#viewer .count") == "of 450"
    inked = f"""((page) => {{
      const pen = new OffscreenCanvas(page.width, page.height).getContext("2d");
      pen.drawImage(page, 0, 0);
      return pen.getImageData(0, 0, page.width, page.height).data.filter((it) => it < 99).length;
    }})({query("#viewer canvas")})"""
    assert 1000 < tab.value(inked) < 100_000
    tab.double_click("#viewer .next")
    tab.until(f"{text} == 'Sheet 3'")
    tab.click("#viewer .number")
    tab.control("a")
    tab.press("440", Keys.ENTER)
    tab.until(f"{text} == 'Sheet 440'")
    tab.check_fit()
    tab.check_accessibility()


def fetched_files_never_run_or_call_out(desk: Desk) -> None:
    tab = desk.tab
    with socket.create_server(("127.0.0.1", 0)) as canary:
        away = f"http://127.0.0.1:{canary.getsockname()[1]}"
        script = f"<script>document.title='ran';fetch('{away}')</script>"
        html = f"<html>{script}<img src='{away}'></html>"
        svg = f"<svg xmlns='http://www.w3.org/2000/svg'>{script}<image href='{away}'/></svg>"
        playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:9\n#EXTINF:9,\n{away}/a.ts\n#EXT-X-ENDLIST\n"
        action = f"/OpenAction<</S/URI/URI({away})/Next<</S/JavaScript/JS(app.launchURL('{away}'))>>>>"
        for name, content, shown in [
            ("<img src=x onerror=alert(1)>.html", html.encode(), "are left out"),
            ("chart.svg", svg.encode(), "<script>"),
            ("../photo.png", svg.encode(), "cannot be shown"),
            ("clip.mp4", playlist.encode(), "cannot be shown"),
            ("markup.pdf", html.encode(), "is not a PDF"),
            ("action.pdf", pdf([page_saying(script)], action), "Page 1 of 1"),
        ]:
            desk.look_up(desk.publish(desk.write("hostile", content), "--name", name))
            assert tab.text("#item-name") == name
            tab.click("#view")
            tab.shows("#item", shown)
            headers = tab.value(
                f"fetch({query('#download')}.href).then((it) => [...it.headers].join())"
            )
            assert "attachment" in headers and "sandbox" in headers
            assert tab.value("document.title") == "Lanternshelf"
        desk.save()
        assert not select.select([canary], [], [], 0.5)[0], "a file made a connection"
    assert not tab.value(f"{every('#page script, #page [onerror]')}.length")
    assert all(not it.startswith(".") for it in os.listdir(desk.downloads))


SUITES = [
    Suite(
        "reader",
        [
            keys_work_as_mail_delivers_them,
            a_message_with_several_keys_offers_each,
            a_folder_is_sorted_searched_and_saved,
            a_long_list_suits_the_keyboard_and_a_phone,
            a_text_in_another_encoding_says_so,
            a_player_seeks_without_fetching_what_lies_between,
            a_long_pdf_opens_at_its_first_page,
            fetched_files_never_run_or_call_out,
        ],
    )
]
