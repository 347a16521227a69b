"""One person at the site, which a plain web server serves."""

from __future__ import annotations

import json
import shutil
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial, wraps
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from selenium.webdriver.remote.webdriver import WebDriver
from testnet import Network

from .browser import Tab, query, wait_for
from .desk import NEWEST, Case, Desk

BUILDING = threading.Lock()
# The page asks for the state every second, and so shows its port to the client.
CALL = """new Promise((resolve) => {{
  const post = MessagePort.prototype.postMessage;
  MessagePort.prototype.postMessage = function (...message) {{
    MessagePort.prototype.postMessage = post;
    this.postMessage(...message);
    this.addEventListener("message", ({{data}}) => data.id === 0 && resolve(data.reply));
    this.postMessage({{id: 0, name: {name}, body: {body}}});
  }};
}})"""
SETTINGS = "settings 1"
# All that the browser keeps for the page, by name.
# Where the page keeps its database.
FACTORY = """const bucket = location.protocol !== "file:" && navigator.storageBuckets?.open("lanternshelf");
  const factory = (await bucket)?.indexedDB ?? indexedDB;"""


def with_factory(script: str) -> str:
    return f"new Promise(async (resolve) => {{ {FACTORY} {script} }})"


STORED = with_factory("""
  const opening = factory.open("lanternshelf");
  opening.onupgradeneeded = () => (opening.transaction.abort(), resolve({}));
  opening.onerror = (event) => event.preventDefault();
  opening.onsuccess = () => {
    const store = opening.result.transaction("kept").objectStore("kept");
    const [names, values] = [store.getAllKeys(), store.getAll()];
    const plain = (it) => (ArrayBuffer.isView(it) ? Array.from(it) : it);
    const entry = (name, at) => [name, plain(values.result[at])];
    values.onsuccess = () => resolve(Object.fromEntries(names.result.map(entry)));
    opening.result.close();
  };
""")


class Site(ThreadingHTTPServer):
    """Adds no header of its own, and notes every request."""

    def __init__(self, folder: Path, port: int) -> None:
        super().__init__(("127.0.0.1", port), partial(Request, directory=folder))
        self.folder = folder
        self.requests: list[str] = []
        # Pages that answer the next request for their path.
        self.once: dict[str, bytes] = {}
        self.url = f"http://127.0.0.1:{self.server_port}"


class Request(SimpleHTTPRequestHandler):
    server: Site

    def do_GET(self) -> None:
        page = self.server.once.pop(self.path, None)
        if page is None:
            return super().do_GET()
        self.send_response(200)
        self.send_header("Content-Type", "text/html; charset=utf-8")
        self.send_header("Content-Length", str(len(page)))
        self.end_headers()
        self.wfile.write(page)

    def log_message(self, format: str, *args: object) -> None:
        self.server.requests.append(self.requestline)


@contextmanager
def serving(folder: Path, port: int = 0) -> Iterator[Site]:
    with Site(folder, port) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        try:
            yield site
        finally:
            site.shutdown()


def build_site(net: Network) -> Path:
    script, folder = Path(__file__).parent.parent / "site", net.folder / "site"
    options: list[str | Path] = ["--network", net.dir / "network.toml"]
    subprocess.check_output([script, *options, "--output", folder])
    return folder


def site_of(net: Network) -> Path:
    """Builds it for the first who asks."""
    with BUILDING:
        folder = net.folder / "site"
        return folder if (folder / "index.html").exists() else build_site(net)


def answer_if_asked(tab: Tab) -> None:
    """With no stored answer, the site connects only after a press."""
    resume_lane_if_asked(tab)
    if tab.sees("#welcome"):
        tab.click("#unmetered")


def resume_lane_if_asked(tab: Tab) -> None:
    """Only a stored answer with a lane above `reader` leads to this question."""
    tab.until(f"{query('#page')}?.hidden === false")
    if tab.sees("#last-lane"):
        offer = tab.value(f"{query('#last-lane')}.textContent")
        assert "the reader lane" not in offer and "the pocket lane" not in offer, offer
        tab.click("#last-lane")
        tab.until(f"{query('#welcome')}.hidden")


def open_held(tab: Tab) -> None:
    """Spares a link its wait. That may end by itself first, so no pointer aims at the button."""
    # The page has no such notice until its script has run.
    tab.until(f"{query('#held')}?.hidden === false || !{query('#item')}.hidden")
    tab.value(f"{query('#open-held')}.click()")


def choose_lane(tab: Tab, lane: str, starts_fast: bool) -> None:
    """Returns once the choice is stored, which follows the client's start."""
    tab.value(f"{query('#lane-choice')}.value = {lane!r}")
    tab.value(f"{query('#visit-choice')}.checked = {int(starts_fast)}")
    tab.value(f"{query('#change-lane')}.click()")
    chosen = {"lane": lane, "steady": not starts_fast}
    wait_for(lambda: chosen.items() <= tab.value(STORED).get(SETTINGS, {}).items())


class Visitor(Desk):
    """The local page's cases run here too, unless they publish or need the client's home."""

    def __init__(
        self,
        net: Network,
        driver: WebDriver,
        publisher: Path,
        site: Site,
        browser_folder: Path,
    ) -> None:
        self.net, self.publisher, self.site, self.proxy = net, publisher, site, None
        self.folder = Path(tempfile.mkdtemp(dir=net.folder, prefix="visitor"))
        self.home, self.files = self.folder / "home", self.folder / "in"
        self.downloads = browser_folder / "downloads"
        self.profile = browser_folder / "profile"
        self.keys: list[str] = []
        self.origin = site.url
        self.tab = Tab(driver, site.url)
        answer_if_asked(self.tab)

    def driver_pid(self) -> int:
        """All of the browser's processes are below it."""
        driver: Any = self.tab.driver
        return int(driver.service.process.pid)

    def choose(self, lane: str, starts_fast: bool) -> None:
        self.tab.shows("#connection", "Connected")
        choose_lane(self.tab, lane, starts_fast)

    def call(self, name: str, **body: object) -> Any:
        reply = self.tab.value(CALL.format(name=repr(name), body=json.dumps(body)))
        return json.loads(reply) if isinstance(reply, str) else reply

    def visit(self, url: str) -> None:
        self.tab.go("about:blank")
        self.tab.go(url)
        if url.startswith(self.origin):
            resume_lane_if_asked(self.tab)

    def tidy(self) -> None:
        self.tab.activate()
        self.visit(self.origin)
        answer_if_asked(self.tab)
        self.tab.shows("#connection", "Connected")
        self.await_all_parts()
        shutil.rmtree(self.downloads)
        self.downloads.mkdir()

    def await_all_parts(self) -> None:
        """Every visitor fetches all of the site unasked. From then on it must hear nothing."""
        self.tab.until("""[...document.querySelectorAll("[data-path]")].every((it) =>
          performance.getEntriesByName(new URL(it.dataset.path, location).href).length)""")
        self.site.requests.clear()

    def troubles(self) -> list[str]:
        return [*super().troubles(), *self.site.requests]

    def stop(self) -> None:
        """The client ends with its tab."""

    def save(self, button: str = "#save") -> None:
        before = set(self.downloads.iterdir())
        self.start(button)
        self.await_download(before)

    def await_download(
        self, before: set[Path], news: str = "handed to your browser"
    ) -> None:
        """Firefox holds the name with an empty file until the download has ended."""

        def has_ended() -> bool:
            new = set(self.downloads.iterdir()) - before
            drafts = (
                it
                for it in new
                if it.suffix in (".part", ".crdownload") or it.name.startswith(".")
            )
            try:
                return (
                    len(new) == 1 and not any(drafts) and new.pop().stat().st_size > 0
                )
            except FileNotFoundError:
                return False

        self.tab.shows(NEWEST, news)
        wait_for(has_ended, "the download has ended")


def at_site(case: Callable[[Visitor], None]) -> Case:
    @wraps(case)
    def run(desk: Desk) -> None:
        assert isinstance(desk, Visitor)
        case(desk)

    return run


def linked(desk: Visitor, name: str, content: bytes) -> str:
    """The end of a link to a new file. The browser's history keeps such a key, as the page says."""
    desk.publish(desk.write(name, content))
    return f"#{desk.keys.pop()}"


def is_in_profile(desk: Visitor, text: str) -> bool:
    return subprocess.call(["grep", "-rqsF", text, desk.profile]) == 0
