"""A newcomer's way from a link to a film and a saved file, and the page in each language."""

from __future__ import annotations

import os
import re
from pathlib import Path

from selenium import webdriver

from .browser import Tab, every, query
from .desk import BROWSERS, MEGABYTE, NEWEST, Desk, Suite
from .films import PLAYER, key_of, plays_at, sample
from .paying import start_with_pass
from .visitor import STORED, Visitor, at_site, open_held
from .ways import erase

CATALOGUES = Path(__file__).parents[2] / "crates/web/assets/languages"
LEFTWARDS = ("ar", "fa")
# Names, which stay in Latin letters in every language.
NAMES = "Lanternshelf English Español zip shelf reader pocket field desk newsroom clip"
# All that the page has asked any server for, or taken from the cache instead.
REQUESTS = """performance.getEntriesByType("resource").map((it) => it.name)
  .filter((it) => it.startsWith("http")).sort()"""
OTHER_STORAGE = "[localStorage.length, sessionStorage.length, document.cookie]"


def words(language: str, message: str) -> str:
    """Of a message without arguments."""
    catalogue = (CATALOGUES / f"{language}.ftl").read_text(encoding="utf-8")
    [text] = re.findall(rf"(?m)^{message} = (.*)", catalogue)
    return str(text)


def choose(tab: Tab, language: str) -> None:
    choice = query("#language")
    tab.value(f"{choice}.value = {language!r}")
    tab.value(f"{choice}.dispatchEvent(new Event('change'))")


def is_all_in(tab: Tab, language: str) -> None:
    direction = "rtl" if language in LEFTWARDS else "ltr"
    root = "document.documentElement"
    assert tab.value(f"[{root}.lang, {root}.dir]") == [language, direction]
    assert tab.sees("#model-translated") == (language != "en")
    if language == "fa":
        labels = tab.value(f"{every('[aria-label]')}.map((it) => it.ariaLabel)")
        latin = re.findall(r"[A-Za-zñ]{3,}", " ".join([tab.text(), *labels]))
        assert set(latin) <= set(NAMES.split()), latin
    # WebKit's window cannot be as narrow as a phone.
    if not isinstance(tab.driver, webdriver.WebKitGTK):
        tab.check_fit()


def arrive_watch_and_save(desk: Visitor, language: str, wishes: list[str]) -> None:
    """With nothing stored, in a browser whose languages are `wishes`."""
    tab, key = desk.tab, key_of(desk, "clip.mp4")
    erase(tab)
    page = (desk.site.folder / "index.html").read_bytes()
    script = f"Object.defineProperty(navigator, 'languages', {{value: {wishes}}})"
    head = f"<head><script>{script}</script>".encode()
    desk.site.once["/new"] = page.replace(b"<head>", head, 1)
    # The browser's history keeps the key of a link, as the page says.
    desk.keys = [it for it in desk.keys if it != key]
    desk.visit(f"{desk.origin}/new#{key}")
    tab.shows("#welcome", words(language, "do-you-pay"))
    is_all_in(tab, language)
    tab.check_accessibility()
    tab.click("#unmetered")
    tab.shows("#connection", words(language, "connected"))
    open_held(tab)
    tab.shows("#view", words(language, "play"))
    desk.await_all_parts()
    tab.click("#view")
    plays_at(tab, 0)
    desk.start()
    desk.await_download(set(), words(language, "verified-and-handed"))
    film = sample(desk.net.folder / "films", "clip.mp4").read_bytes()
    assert (desk.downloads / "clip.mp4").read_bytes() == film
    is_all_in(tab, language)
    parts = tab.value(f"{every('[data-path]')}.map((it) => it.dataset.path)")
    assert tab.value(REQUESTS) == sorted(f"{desk.origin}/{it}" for it in parts)


@at_site
def a_newcomer_goes_from_a_link_to_a_film_and_a_file_in_english(desk: Visitor) -> None:
    arrive_watch_and_save(desk, "en", ["de-AT", "de"])


@at_site
def a_newcomer_does_so_in_persian_and_may_change_language(desk: Visitor) -> None:
    tab = desk.tab
    arrive_watch_and_save(desk, "fa", ["ku", "fa-IR", "en"])
    assert re.search("[۰-۹]", tab.text("#item-size"))
    stored = tab.value(STORED)
    tab.value(f"{PLAYER}.isTheSame = true")
    for language in ("ar", "ru", "zh", "es", "en"):
        choose(tab, language)
        assert words(language, "verified-and-handed") in tab.text(NEWEST)
        is_all_in(tab, language)
    # A new start of the client would close the film.
    assert tab.value(f"{PLAYER}.isTheSame")
    now = tab.value(STORED)
    assert now.keys() == stored.keys() and now["settings 1"] == stored["settings 1"]
    assert tab.value(OTHER_STORAGE) == [0, 0, ""]


def the_clients_errors_and_warnings_come_in_the_chosen_language(desk: Desk) -> None:
    tab, key = desk.tab, key_of(desk, "clip.mp4")
    choose(tab, "fa")
    tab.shows("#warnings", "۱۲ سرور")
    tab.click("#fetch-tab")
    tab.fill("#key", key[:-5])
    tab.shows("#fetch-error", words("fa", "error-key-damaged"))
    tab.click("#bridges summary")
    tab.fill("#bridge-lines", "no line")
    tab.click("#use-bridges")
    tab.shows("#bridges-error", words("fa", "error-no-bridge-line"))
    choose(tab, "ru")
    tab.shows("#fetch-error", words("ru", "error-key-damaged"))
    is_all_in(tab, "ru")


def a_reporter_reads_the_cost_and_the_review_in_persian(desk: Desk) -> None:
    tab = desk.tab
    start_with_pass(desk, "2MiB")
    desk.write("خبر/۱", os.urandom(3 * MEGABYTE))
    desk.write("خبر/.۲", b"hidden")
    desk.review(desk.files / "خبر")
    choose(tab, "fa")
    tab.shows("#summary .cost", words("fa", "pass-cannot-pay").split("{")[0].strip())
    tab.shows("#summary", words("fa", "skipped-hidden"))
    text = " ".join([tab.text("#summary"), tab.text("#publish .allowance")])
    without_names = re.sub(r"reporter1\w+", "", text.replace(str(desk.files), ""))
    latin = set(re.findall(r"[A-Za-z]+", without_names))
    assert latin == {"MiB", "desk"}, latin


SUITES = [
    Suite(
        "reader",
        [
            a_newcomer_goes_from_a_link_to_a_film_and_a_file_in_english,
            a_newcomer_does_so_in_persian_and_may_change_language,
            the_clients_errors_and_warnings_come_in_the_chosen_language,
        ],
        starts_fast=True,
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite("reader", [the_clients_errors_and_warnings_come_in_the_chosen_language]),
    Suite("desk", [a_reporter_reads_the_cost_and_the_review_in_persian]),
]
