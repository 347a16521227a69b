#!/usr/bin/env python3
"""Uses the local page in headless Chromium, on throwaway networks.

page.py check        every feature and guard; four minutes, two of them a network outage
page.py time         waits through the page, beside the same work by command
page.py shoot FOLDER screenshots, of which docs/page.png is one
"""

from __future__ import annotations

import filecmp
import os
import select
import socket
import sys
import time
import wave
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from browser import Browser, Tab, chromium, query
from testnet import Network, network, run

NEWEST = "#transfers > li:first-child"
MEGABYTE = 1_000_000
# A PDF with no pages, only an author.
PDF = b"%PDF-1.4\n1 0 obj<</Author(A. Source)>>endobj\ntrailer<</Info 1 0 R>>\n%%EOF\n"


@dataclass
class Desk:
    """One person's client, downloads folder and browser tab."""

    net: Network
    browser: Browser
    lane: str

    def __post_init__(self) -> None:
        os.environ["HOME"] = str(self.net.folder / self.lane)
        self.home = self.net.client(self.lane).home
        self.publisher = self.net.client("newsroom").home
        self.files, self.downloads = (
            self.net.folder / self.lane / it for it in ("in", "Downloads")
        )
        self.files.mkdir(parents=True)
        self.downloads.mkdir()
        self.keys: list[str] = []
        self.first_link = self.link()
        self.origin = self.first_link.partition("/#")[0]
        self.tab: Tab = self.browser.tab(self.first_link)
        self.tab.shows("#connection", "Connected")

    def link(self) -> str:
        return run(
            "open", "--home", self.home, "--downloads", self.downloads, "--no-browser"
        ).strip()

    def write(self, name: str, content: bytes) -> Path:
        path = self.files / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    def publish(self, path: Path, *options: str) -> str:
        self.keys.append(
            run("publish", "--home", self.publisher, "--yes", path, *options).strip()
        )
        return self.keys[-1]

    def look_up(self, text: str) -> None:
        self.tab.click("#fetch-tab")
        self.tab.type("#key", text)
        self.tab.shows("#item-name")

    def start(self, button: str = "#save") -> None:
        count = self.tab.value("document.querySelectorAll('#transfers > li').length")
        self.tab.click(button)
        self.tab.until(f"document.querySelectorAll('#transfers > li').length > {count}")

    def save(self, button: str = "#save") -> None:
        self.start(button)
        self.tab.shows(NEWEST, "Verified and saved")

    def review(self, path: Path) -> None:
        self.tab.click("#publish-tab")
        if self.tab.value(f"{query('#back')}.checkVisibility()"):
            self.tab.click("#back")
        self.tab.click("#choose")
        self.tab.until(f"{query('#picker-path')}.value")
        self.tab.type("#picker-path", str(path))
        if path.is_dir():
            self.tab.click("#picker-here")
        self.tab.shows("#summary", path.name)

    def confirm(self) -> str:
        self.start("#confirm")
        self.tab.shows(f"{NEWEST} code")
        self.keys.append(self.tab.text(f"{NEWEST} code"))
        return self.keys[-1]

    def progress(self) -> int:
        return int(self.tab.value(f"{query(f'{NEWEST} progress')}.value"))


def keys_work_as_mail_delivers_them(desk: Desk) -> None:
    original = desk.write("memo.txt", "Grüße, 世界".encode())
    key = desk.publish(original)
    damaged = key[:40] + ("q" if key[40] != "q" else "p") + key[41:]
    for text, words in [("hello", "No key found"), (damaged, "key is damaged")]:
        desk.tab.type("#key", text)
        desk.tab.shows("#fetch-error", words)
    desk.look_up(f"> Here it is: {key[:70].upper()}\n> {key[70:].upper()}.\n> Regards")
    assert desk.tab.text("#item-name") == "memo.txt" and "15 bytes" in desk.tab.text(
        "#item"
    )
    desk.tab.click("#view")
    desk.tab.shows("#viewer pre", "Grüße, 世界")
    for name in ("memo.txt", "memo (2).txt"):
        desk.save()
        assert filecmp.cmp(original, desk.downloads / name, shallow=False)


def a_save_pauses_resumes_and_cancels(desk: Desk) -> None:
    original = desk.write("large.bin", os.urandom(3 * MEGABYTE))
    desk.look_up(desk.publish(original))
    before = set(desk.downloads.iterdir())
    for ending in ("Cancel", "Resume"):
        desk.start()
        desk.tab.until(f"{query(f'{NEWEST} progress')}.value > {MEGABYTE}")
        desk.tab.click(f"{NEWEST} [aria-label^=Pause]")
        desk.tab.shows(NEWEST, "Paused")
        paused_at = desk.progress()
        time.sleep(1.5)
        assert (
            desk.progress() == paused_at and not (desk.downloads / "large.bin").exists()
        )
        desk.tab.click(f"{NEWEST} [aria-label^={ending}]")
        if ending == "Cancel":
            desk.tab.until(f"!{query('#transfers')}.innerText.includes('large.bin')")
            wait_for(lambda: set(desk.downloads.iterdir()) == before)
    desk.tab.send("Page.reload")
    desk.tab.shows(NEWEST, "Verified and saved")
    assert filecmp.cmp(original, desk.downloads / "large.bin", shallow=False)


def a_folder_is_listed_and_one_file_saved(desk: Desk) -> None:
    for number in range(250):
        desk.write(f"court/day {number % 5}/filing {number}.txt", b"filing %d" % number)
    desk.look_up(desk.publish(desk.files / "court"))
    desk.tab.shows("#matches", "250 files, showing 100")
    desk.tab.click("#more")
    desk.tab.shows("#matches", "showing 200")
    desk.tab.type("#filter", "FILING 137")
    desk.tab.until(f"{query('#matches')}.innerText == '1 file'")
    desk.save("#files [aria-label^=Save]")
    assert (desk.downloads / "filing 137.txt").read_bytes() == b"filing 137"
    desk.save()
    assert len(list(desk.downloads.glob("court/*/*"))) == 250


def a_player_seeks_without_fetching_what_lies_between(desk: Desk) -> None:
    path = desk.files / "hearing.wav"
    with wave.open(str(path), "wb") as sound:
        sound.setparams((1, 2, 8000, 0, "NONE", ""))
        sound.writeframes(os.urandom(1500 * 16_000))
    desk.look_up(desk.publish(path))
    desk.tab.click("#view")
    player = query("#viewer audio")
    desk.tab.until(f"{player}?.duration == 1500")
    desk.tab.value(f"{player}.currentTime = 1400")
    desk.tab.until(f"{player}.currentTime > 1400.2")
    requests = desk.browser.seen("Network.requestWillBeSent")
    ranges = [it["request"]["headers"].get("Range", "") for it in requests]
    assert any(it.startswith("bytes=22") and len(it) > 13 for it in ranges), ranges
    desk.tab.click("#close")


def fetched_markup_never_runs_or_calls_out(desk: Desk) -> None:
    with socket.create_server(("127.0.0.1", 0)) as canary:
        away = f"http://127.0.0.1:{canary.getsockname()[1]}"
        script = f"<script>document.title='ran';fetch('{away}')</script>"
        html = f"<html>{script}<img src='{away}'></html>"
        svg = f"<svg xmlns='http://www.w3.org/2000/svg'>{script}<image href='{away}'/></svg>"
        playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:9\n#EXTINF:9,\n{away}/a.ts\n#EXT-X-ENDLIST\n"
        for name, content, shown in [
            ("<img src=x onerror=alert(1)>.html", html, "<script>"),
            ("chart.svg", svg, "<script>"),
            ("../photo.png", svg, "cannot be shown"),
            ("clip.mp4", playlist, "cannot be shown"),
        ]:
            desk.look_up(
                desk.publish(desk.write("hostile", content.encode()), "--name", name)
            )
            assert desk.tab.text("#item-name") == name
            desk.tab.click("#view")
            desk.tab.shows("#fetch", shown)
            direct = desk.browser.tab(desk.tab.value(f"{query('#download')}.href"))
            time.sleep(0.3)
            assert direct.value("location.href") == "about:blank"
            direct.send("Page.close")
            assert desk.tab.value("document.title") == "Lanternshelf"
        desk.save()
        assert not select.select([canary], [], [], 0.5)[0], (
            "a fetched file made a connection"
        )


def publishing_shows_a_summary_then_a_key(desk: Desk) -> None:
    original = desk.write("leak/report.pdf", PDF)
    desk.write("leak/.notes", b"private")
    desk.review(desk.files / "leak")
    summary = desk.tab.text("#summary")
    assert all(
        it in summary
        for it in ("A. Source", "cannot be undone", ".notes (hidden", "Time")
    )
    key = desk.confirm()
    assert (
        desk.tab.value(f"{query(f'{NEWEST} svg path')}.getAttribute('d').length") > 1000
    )
    copy = desk.files / "leak copy"
    run("fetch", "--home", desk.publisher, "--output", copy, stdin=key)
    assert [it.read_bytes() for it in copy.iterdir()] == [PDF]

    desk.review(original)
    original.write_bytes(b"changed after the summary")
    desk.start("#confirm")
    desk.tab.shows(NEWEST, "there is no key")


def the_page_can_be_used_without_sight_or_mouse(desk: Desk) -> None:
    desk.look_up(desk.keys[0])
    desk.tab.press("Tab", 9)
    desk.tab.press("Tab", 9)
    assert desk.tab.value("document.activeElement.id") == "save"
    controls = {
        "button",
        "link",
        "tab",
        "textbox",
        "searchbox",
        "checkbox",
        "progressbar",
        "image",
    }
    nodes = desk.tab.send("Accessibility.getFullAXTree")["nodes"]
    nodes = [
        it for it in nodes if not it["ignored"] and it["role"]["value"] in controls
    ]
    assert len(nodes) > 10 and all(it["name"]["value"] for it in nodes)
    desk.tab.resize(320, 640)
    assert desk.tab.value("document.documentElement.scrollWidth") <= 320
    desk.tab.resize(1200, 800)


def a_link_works_once_and_keys_are_kept_nowhere(desk: Desk) -> None:
    for link in (desk.first_link, desk.origin):
        other = desk.browser.tab(link)
        other.shows("#locked", "lanternshelf open")
        other.send("Page.close")
    # To this tab, the client now looks like another program on its port.
    other = desk.browser.tab(desk.link())
    other.shows("#key")
    other.value("sessionStorage.setItem('countersign', 'another')")
    other.shows("#locked", "has stopped")
    other.send("Page.close")
    urls = [
        it["request"]["url"] for it in desk.browser.seen("Network.requestWillBeSent")
    ]
    # The players' own icons are data: URLs.
    outside = [it for it in urls if not it.startswith((f"{desk.origin}/", "data:"))]
    assert not outside, outside
    kept = str([urls, desk.tab.send("Page.getNavigationHistory")])
    kept += desk.tab.value(
        "JSON.stringify([localStorage, sessionStorage, document.cookie])"
    )
    assert not any(key[20:60] in kept.lower() for key in desk.keys)
    assert not desk.browser.seen("Runtime.exceptionThrown")


def an_outage_shows_as_failed_and_can_be_resumed(desk: Desk) -> None:
    original = desk.write("video.bin", os.urandom(6 * MEGABYTE))
    desk.look_up(desk.publish(original))
    desk.tab.click("#download")
    desk.start()
    desk.tab.until(f"{query(f'{NEWEST} progress')}.value > {MEGABYTE}")
    download = desk.browser.seen("Browser.downloadWillBegin")[-1]["guid"]
    desk.net.fault("kill", range(desk.net.size))
    desk.tab.shows("#connection", "Offline")
    desk.tab.shows(NEWEST, "Failed; no file was saved")

    def download_state() -> str:
        events = desk.browser.seen("Browser.downloadProgress")
        return str([it["state"] for it in events if it["guid"] == download][-1])

    wait_for(lambda: download_state() != "inProgress")
    assert (
        download_state() == "canceled" and not (desk.downloads / "video.bin").exists()
    )
    desk.net.fault("restart", range(desk.net.size))
    desk.tab.click(f"{NEWEST} [aria-label^=Try]")
    desk.tab.shows(NEWEST, "Verified and saved")
    assert filecmp.cmp(original, desk.downloads / "video.bin", shallow=False)


def a_publish_that_guards_saw_carries_a_warning(desk: Desk) -> None:
    notice = f"{NEWEST} [role=alert]"
    desk.review(desk.write("small.bin", os.urandom(1000)))
    desk.confirm()
    assert not desk.tab.value(f"{query(notice)}.checkVisibility()")
    # The first fits three houses, but its third copies do not fit two.
    for size, outcome in [(18, "shelf1"), (30, "network is full")]:
        desk.review(desk.write(f"{size}.bin", os.urandom(size * MEGABYTE)))
        desk.start("#confirm")
        desk.tab.shows(NEWEST, outcome)
        desk.tab.shows(notice, "guards took copies at once")
    desk.tab.send("Page.reload")
    desk.tab.shows(notice, "guards took copies at once")
    assert not desk.browser.seen("Runtime.exceptionThrown")


def stopping_locks_the_page_and_leaves_no_trace(desk: Desk) -> None:
    desk.tab.click("#stop")
    desk.tab.shows("#locked", "has stopped")
    assert not desk.tab.value(f"Boolean({query('#key')})")
    desk.browser.send("Browser.close")
    time.sleep(1)
    pieces = [
        key[20:60].encode(code) for key in desk.keys for code in ("ascii", "utf-16-le")
    ]
    for folder in (desk.home, desk.net.folder / "profile"):
        for path in filter(Path.is_file, folder.rglob("*")):
            content = path.read_bytes().lower()
            assert not any(piece in content for piece in pieces), f"a key is in {path}"


def wait_for(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 400
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.1)


def check(net: Network, browser: Browser) -> None:
    desk = Desk(net, browser, "desk")
    for case in (
        keys_work_as_mail_delivers_them,
        a_save_pauses_resumes_and_cancels,
        a_folder_is_listed_and_one_file_saved,
        a_player_seeks_without_fetching_what_lies_between,
        fetched_markup_never_runs_or_calls_out,
        publishing_shows_a_summary_then_a_key,
        the_page_can_be_used_without_sight_or_mouse,
        a_link_works_once_and_keys_are_kept_nowhere,
        an_outage_shows_as_failed_and_can_be_resumed,
        stopping_locks_the_page_and_leaves_no_trace,
    ):
        run_case(case, desk)


def check_when_full(net: Network, browser: Browser) -> None:
    desk = Desk(net, browser, "newsroom")
    run_case(a_publish_that_guards_saw_carries_a_warning, desk)


def run_case(case: Callable[[Desk], None], desk: Desk) -> None:
    print(f"ok {timed(case, desk):5.1f} s  {case.__name__}", flush=True)


def timed(work: Callable[..., object], *arguments: object) -> float:
    start = time.monotonic()
    work(*arguments)
    return time.monotonic() - start


def report(what: str, seconds: list[float]) -> None:
    low, middle, high = sorted(seconds)
    print(f"  {what:22} {middle:6.2f} s ({low:.2f} to {high:.2f})", flush=True)


def time_file(desk: Desk, size: int) -> None:
    print(f"{size:,} bytes on {desk.lane}")
    path = desk.write(f"{size}.bin", os.urandom(size))
    key, copy = desk.publish(path), desk.files / "copy"

    def fetch() -> None:
        run("fetch", "--home", desk.home, "--output", copy, "--force", stdin=key)

    report("look up", [timed(desk.look_up, key) for _ in range(3)])
    report("save", [timed(desk.save) for _ in range(3)])
    report("fetch command", [timed(fetch) for _ in range(3)])


def time_folder(desk: Desk, count: int) -> None:
    print(f"a folder of {count:,} files of 100 bytes on {desk.lane}")
    for number in range(count):
        desk.write(f"many/{number // 1000}/{number}.txt", os.urandom(100))
    report("summary", [timed(desk.review, desk.files / "many") for _ in range(3)])
    start = time.monotonic()
    key = desk.confirm()
    print(f"  publish, once          {time.monotonic() - start:6.2f} s")

    def list_files() -> None:
        desk.look_up(key)
        desk.tab.shows("#matches", f"{count:,} files")

    def search(text: str) -> None:
        desk.tab.type("#filter", text)
        desk.tab.shows("#files li", text)

    report("look up and list", [timed(list_files) for _ in range(3)])
    report("search", [timed(search, f"/{count - back}.txt") for back in (1, 2, 3)])


def time_paths(net: Network, browser: Browser) -> None:
    desk = Desk(net, browser, "reader")
    report(
        "open a new tab",
        [timed(lambda: browser.tab(desk.link()).shows("#key")) for _ in "abc"],
    )
    desk.tab.send("Page.bringToFront")
    time_file(desk, 10_000)
    desk = Desk(net, browser, "newsroom")
    time_file(desk, 100 * MEGABYTE)
    time_folder(desk, 100_000)


def shoot(net: Network, browser: Browser) -> None:
    folder, desk = Path(sys.argv[2]), Desk(net, browser, "reader")
    desk.write("Harbour inquiry/summary.txt", b"An example file.\n" * 900)
    desk.write(
        "Harbour inquiry/filings/witness statement.pdf", PDF + os.urandom(310_000)
    )
    desk.write("Harbour inquiry/quay at dawn.mp4", os.urandom(4_200_000))
    desk.look_up(desk.publish(desk.files / "Harbour inquiry"))
    desk.save("#files [aria-label='Save summary.txt']")
    desk.start("#files [aria-label^='Save quay']")
    desk.tab.until(f"{query(f'{NEWEST} progress')}.value > {MEGABYTE}")
    desk.tab.value("scrollTo(0, 0)")
    desk.tab.screenshot(folder / "page.png")
    desk.tab.resize(380, 700)
    desk.tab.screenshot(folder / "narrow.png")

    desk = Desk(net, browser, "desk")
    desk.tab.send(
        "Emulation.setEmulatedMedia",
        features=[{"name": "prefers-color-scheme", "value": "dark"}],
    )
    desk.review(desk.write("report.pdf", PDF))
    desk.confirm()
    desk.review(net.folder / "reader/in/Harbour inquiry")
    desk.tab.screenshot(folder / "publish.png")
    desk.tab.click("#choose")
    desk.tab.shows("#picker-entries li")
    desk.tab.screenshot(folder / "picker.png")


def main() -> None:
    tasks = {
        ("check", 2): [(check, "48MiB"), (check_when_full, "16MiB")],
        ("time", 2): [(time_paths, "128MiB")],
        ("shoot", 3): [(shoot, "48MiB")],
    }
    chosen = tasks.get(("".join(sys.argv[1:2]), len(sys.argv)))
    if chosen is None:
        raise SystemExit(__doc__)
    for task, capacity in chosen:
        on_new_network(task, capacity)


def on_new_network(task: Callable[[Network, Browser], None], capacity: str) -> None:
    with (
        network(12, "--capacity", capacity) as net,
        chromium(net.folder / "profile") as browser,
    ):
        downloads = {"downloadPath": str(net.folder / "browser"), "eventsEnabled": True}
        browser.send("Browser.setDownloadBehavior", behavior="allow", **downloads)
        task(net, browser)


if __name__ == "__main__":
    main()
