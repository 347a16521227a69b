"""Times the page from the click to the result."""

from __future__ import annotations

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from testnet import run

from .browser import query
from .desk import Desk


def timed(work: Callable[..., object], *arguments: object) -> float:
    start = time.monotonic()
    work(*arguments)
    return time.monotonic() - start


def report(what: str, seconds: list[float]) -> None:
    spread = f"({min(seconds):.2f} to {max(seconds):.2f})"
    print(f"  {what:34} {statistics.median(seconds):6.2f} s {spread}", flush=True)


def of_file(desk: Desk, size: int) -> None:
    print(f"{size:,} bytes on {desk.tab.text('#lane')}")
    key = desk.publish(desk.write(f"{size}.bin", os.urandom(size)))

    def fetch() -> None:
        output = ["--output", desk.files / "copy", "--force"]
        run("fetch", "--home", desk.home, *output, stdin=key)

    def save() -> float:
        point = desk.tab.aim("#save")
        rows = len(desk.tab.texts("#transfers > li"))
        saved = f"{query('#transfers')}.innerText.split('Verified').length > {rows + 1}"
        return timed(desk.tab.click_at, point) + timed(desk.tab.until, saved)

    report("look up", [look_up(desk, key, "#item-name") for _ in range(3)])
    report("save", [save() for _ in range(3)])
    report("fetch command", [timed(fetch) for _ in range(3)])


def look_up(desk: Desk, key: str, result: str) -> float:
    """From the paste until `result` shows."""
    desk.tidy()
    desk.tab.click("#fetch-tab")
    desk.tab.fill("#key", key)
    return timed(desk.tab.shows, result)


def of_folder(desk: Desk, count: int) -> None:
    print(f"a folder of {count:,} files of 100 bytes on {desk.tab.text('#lane')}")
    for number in range(count):
        desk.write(f"many/{number // 1000}/{number}.txt", os.urandom(100))
    report("summary", [timed(desk.review, desk.files / "many") for _ in range(3)])
    report("publish, once", [timed(desk.confirm)])

    def search(text: str) -> float:
        desk.tab.fill("#filter", text)
        desk.tab.click("#search-names")
        return timed(desk.tab.shows, "#files li", text)

    key = desk.keys[-1]
    report("look up and list", [look_up(desk, key, "#files li") for _ in range(3)])
    report("search", [search(f"/{count - back}.txt") for back in (1, 2, 3)])


def of_pdfs(desk: Desk, keys: dict[Path, str]) -> None:
    """Opens each once, so that a dozen fit in one fast start."""
    print(f"from pasting the key to the first page, on {desk.tab.text('#lane')}")
    seconds = []
    for path, key in keys.items():
        seconds.append(look_up(desk, key, "#viewer canvas"))
        report(f"{path.name[:24]}, {path.stat().st_size / 1e6:.1f} MB", seconds[-1:])
    report("all", seconds)
