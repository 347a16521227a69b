"""A reader at the site, in a real browser. `.ci/browsers` provides what this needs."""

from __future__ import annotations

import hashlib
import random
import threading
import time
from pathlib import Path

from browsing.browser import Tab, browser, every, query, wait_for
from browsing.visitor import answer_if_asked, build_site, serving
from testnet import Document, Network

from history.load import IDLE_SECONDS, Job, Load
from history.record import MARKER

# The other keys are pasted into the page that is open.
LINK_SHARE = 0.25
ERRORS = f"""{every("#fetch-error, #item-error, #transfers > li:first-child .error")}
  .filter((it) => it.checkVisibility()).map((it) => it.innerText).join("")"""


def reader(net: Network, load: Load, name: str) -> Job:
    folder = net.folder / name
    site = net.cleanup.enter_context(serving(build_site(net)))

    def job(stop: threading.Event) -> None:
        with browser(name, folder) as driver:
            tab, is_open = Tab(driver, "about:blank"), False
            while not stop.wait(IDLE_SECONDS * random.random()):
                document = load.choose("reader")
                if document.key in load.folder_keys:
                    continue
                is_pasted = is_open and random.random() > LINK_SHARE
                url = None if is_pasted else site.url
                is_open = fetch(load, tab, folder, document, url)
        load.record.note("site", log="\n".join(site.requests))

    return job


def fetch(
    load: Load, tab: Tab, folder: Path, document: Document, url: str | None
) -> bool:
    downloads, start = folder / "downloads", time.time()

    def saved() -> list[Path]:
        files = list(downloads.iterdir())
        is_over = all(it.name.startswith(MARKER) and not it.suffix for it in files)
        return [it for it in files if is_over and it.stat().st_size]

    try:
        if url:
            tab.go("about:blank")
            tab.go(f"{url}/index.html#{document.key}")
            answer_if_asked(tab)
        else:
            tab.click("#fetch-tab")
            tab.fill("#key", document.key)
        wait_for(
            lambda: (
                # A link would wait for a crowd.
                tab.value(f"{query('#open-held')}.click()")
                or tab.value(ERRORS)
                or (tab.sees("#save") and not tab.value(f"{query('#key')}.value"))
            )
        )
        if not tab.value(ERRORS):
            tab.click("#save")
            wait_for(lambda: saved() or tab.value(ERRORS))
        error = tab.value(ERRORS) or None
    except AssertionError:
        error = ""  # Neither a file nor a reason came.
    hashes = [hashlib.sha256(it.read_bytes()).hexdigest() for it in saved()]
    for it in downloads.iterdir():
        it.unlink()
    fields = {"client": folder.name, "lane": "reader", "key": document.key}
    sha256 = " ".join(hashes) or None
    load.record.note("fetch", start, **fields, error=error, sha256=sha256, is_tab=True)
    return error is None
