#!/usr/bin/env python3
"""Times each feature through the command line, the SDK, the page and the site. It needs root.

    cargo build --release --bins --example wide_area --example driven
    .ci/browsers scripts/interfaces.py DOCUMENTS

DOCUMENTS is a large folder of HTML in English. Publishers are on `newsroom`, with no delay. Readers
are new default visitors with 80 ms round trips. Each cell has the median and the worst, in seconds.
"""

from __future__ import annotations

import argparse
import filecmp
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import traceback
import zipfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from browsing.browser import browser, every
from browsing.desk import Desk
from browsing.folders import press
from browsing.stories import await_ready, paste_addresses
from browsing.visitor import Visitor, serving, site_of
from publishing import MB, at_once
from selenium.webdriver.common.keys import Keys
from testnet import (
    EXAMPLES,
    CommandError,
    Network,
    continued,
    in_parallel,
    network,
)

WORD, RESULTS, MEMO = "example", 10, "Pay on Friday."
FILE_BYTES = {"small": 10_000, "large": 20 * MB}
FEEDS = {"small": 1, "large": 30}
SMALL_FILES, STORY_BYTES, SETTLE_S = 30, 30_000, 8


class Command:
    def __init__(self, net: Network, stack: ExitStack, publishes: bool) -> None:
        if publishes:
            self.client = net.client("newsroom", "--steady")
            stack.callback(self.client.run, "client", "stop")
        else:
            self.client = stack.enter_context(net.reader())
        self.output = self.client.home.with_suffix(".saved")

    def publish(self, path: Path) -> str:
        return self.client.run("publish", "--yes", path).strip()

    def fetch(self, key: str) -> Path:
        self.client.run("fetch", "--output", self.output, stdin=key)
        return self.output

    def show(self, key: str) -> None:
        self.key = key
        assert self.client.run("list", "--in", ".", stdin=key)

    def search(self) -> None:
        found = self.client.run("search", "--limit", RESULTS, WORD, stdin=self.key)
        assert len(found.splitlines()) == RESULTS

    def unzip(self, key: str) -> None:
        options = ["--only", "memo.txt", "--force", "--output", self.output]
        self.client.run("fetch", *options, stdin=key)
        assert self.output.read_text() == MEMO

    def follow(self, feeds: list[str]) -> None:
        self.client.await_stories(feeds, "ready")


class Sdk(Command):
    def __init__(self, net: Network, stack: ExitStack, publishes: bool) -> None:
        with ExitStack() as first_start:
            super().__init__(net, first_start, publishes)
        words, pipe = [EXAMPLES / "driven", self.client.home], subprocess.PIPE
        self.app = stack.enter_context(
            subprocess.Popen(words, stdin=pipe, stdout=pipe, text=True)
        )
        self.answer()

    def answer(self) -> str:
        assert self.app.stdout
        line: str = self.app.stdout.readline()
        assert line, "the app has ended"
        return line.strip()

    def ask(self, *words: object) -> str:
        print(*words, sep="\t", file=self.app.stdin, flush=True)
        return self.answer()

    def publish(self, path: Path) -> str:
        return self.ask("publish", path)

    def fetch(self, key: str) -> Path:
        self.ask("fetch", key, self.output)
        return self.output

    def show(self, key: str) -> None:
        assert int(self.ask("list", key))

    def search(self) -> None:
        assert int(self.ask("search", WORD)) == RESULTS

    def unzip(self, key: str) -> None:
        self.show(key)
        assert self.ask("read", "memo.txt") == MEMO

    def follow(self, feeds: list[str]) -> None:
        self.ask("follow", *feeds)


class Page:
    def __init__(self, net: Network, stack: ExitStack, publishes: bool) -> None:
        driver = stack.enter_context(
            browser("chromium", Path(tempfile.mkdtemp(dir=net.folder)))
        )
        lane = "newsroom" if publishes else "reader"
        self.desk = Desk(net, driver, net.folder, lane, None, not publishes)
        stack.callback(self.desk.stop)

    def publish(self, path: Path) -> str:
        self.desk.review(path)
        return self.desk.confirm()

    def fetch(self, key: str) -> Path:
        self.desk.look_up(key)
        self.desk.save()
        return self.desk.downloads / "file.bin"

    def show(self, key: str) -> None:
        self.desk.look_up(key)
        self.desk.tab.shows("#files li")

    def search(self) -> None:
        self.desk.tab.fill("#filter", WORD)
        self.desk.tab.press(Keys.ENTER)
        self.desk.tab.until(f"{every('.snippet:has(mark)')}.length == {RESULTS}")

    def unzip(self, key: str) -> None:
        self.desk.look_up(key)
        press(self.desk.tab, "Read memo.txt")
        self.desk.tab.shows("#viewer pre", MEMO)

    def follow(self, feeds: list[str]) -> None:
        paste_addresses(self.desk, "\n".join(feeds))
        await_ready(self.desk, len(feeds))


class Site(Page):
    def __init__(self, net: Network, stack: ExitStack, publishes: bool) -> None:
        assert not publishes
        folder = Path(tempfile.mkdtemp(dir=net.folder))
        site = stack.enter_context(serving(site_of(net)))
        driver = stack.enter_context(browser("chromium", folder))
        self.desk = Visitor(net, driver, net.folder, site, folder)
        self.desk.tab.shows("#connection", "Connected")


Interface = type[Command] | type[Page]
INTERFACES: list[Interface] = [Command, Sdk, Page, Site]
WAITS: dict[str, dict[Interface, list[float]]] = defaultdict(lambda: defaultdict(list))


@contextmanager
def timing(name: str, interface: Interface) -> Iterator[None]:
    start = time.monotonic()
    try:
        yield
    except (AssertionError, CommandError):
        traceback.print_exc()
        start = -math.inf
    WAITS[name][interface].append(time.monotonic() - start)


def report() -> None:
    for name, row in sorted(WAITS.items()):
        cells = (row[it] for it in INTERFACES if it in row)
        print(name, *(f"{statistics.median(it):.1f}/{max(it):.1f}" for it in cells))


def lay_out(folder: Path, size: str, documents: Path) -> None:
    """Makes `file.bin`, `folder`, and `all.zip` with the folder's files and a memo."""
    pages = sorted(it for it in documents.rglob("*.html") if it.stat().st_size < MB)
    if size == "small":
        pages = [it for it in pages if f" {WORD} ".encode() in it.read_bytes()]
        del pages[SMALL_FILES:]
    folder.mkdir()
    (folder / "file.bin").write_bytes(os.urandom(FILE_BYTES[size]))
    with zipfile.ZipFile(folder / "all.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("memo.txt", MEMO)
        for page in pages:
            copy = folder / "folder" / page.relative_to(documents)
            copy.parent.mkdir(parents=True, exist_ok=True)
            archive.write(shutil.copy(page, copy), page.relative_to(documents))
    total, zipped = (
        sum(it.stat().st_size for it in some) / MB
        for some in (pages, [folder / "all.zip"])
    )
    print(f"{size}: {len(pages)} files, {total:.1f} MB, zipped {zipped:.1f} MB")


def publish(args: argparse.Namespace) -> None:
    with network(30, "--capacity", args.capacity, "--grace", "1m") as net:
        site_of(net)
        poster = net.client("newsroom")
        feeds = in_parallel(poster.post_to_new_feed, [STORY_BYTES] * FEEDS["large"])
        keys: dict[str, dict[str, str]] = {}
        for size in FILE_BYTES:
            lay_out(net.folder / size, size, args.documents)
            key = poster.run("publish", "--yes", net.folder / size / "all.zip")
            keys[size] = {"all.zip": key.strip()}
        poster.run("client", "stop")
        with net.reader("--no-steady") as reader:
            reader.await_stories(feeds)
        for interface in INTERFACES[:-1]:
            with ExitStack() as stack:
                user = interface(net, stack, True)
                time.sleep(SETTLE_S)
                for size, known in keys.items():
                    for name in ("file.bin", "folder"):
                        with timing(f"publish {name} {size}", interface):
                            known[name] = user.publish(net.folder / size / name)
        print(*(it.__name__ for it in INTERFACES))
        report()
        net.continue_far("read", [keys, feeds, args.runs])


def read(folder: Path) -> None:
    keys, feeds, runs = json.load(sys.stdin)

    def visit(interface: Interface, size: str) -> None:
        with ExitStack() as stack:
            user, key = interface(net, stack, False), keys[size]

            def fetch() -> None:
                saved = user.fetch(key["file.bin"])
                if not filecmp.cmp(saved, folder / size / "file.bin", shallow=False):
                    raise SystemExit("a fetch returned wrong bytes")

            jobs: dict[str, Callable[[], None]] = {
                "feeds": lambda: user.follow(feeds[: FEEDS[size]]),
                "fetch": fetch,
                "list": lambda: user.show(key["folder"]),
                "search": user.search,
                "zip": lambda: user.unzip(key["all.zip"]),
            }
            time.sleep(SETTLE_S)
            for name, job in jobs.items():
                with timing(f"{name} {size}", interface):
                    job()

    with continued(folder) as net:
        cases = [(it, size) for it in INTERFACES for size in keys]
        for _ in range(runs):
            at_once(lambda case: visit(*case), cases)
    report()


def main() -> None:
    if sys.argv[1:2] == ["read"]:
        return read(Path(sys.argv[2]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("documents", type=Path)
    parser.add_argument("--runs", type=int, default=3, help="of each reader")
    parser.add_argument("--capacity", default="256MiB", help="of each of 20 holders")
    publish(parser.parse_args())


if __name__ == "__main__":
    main()
