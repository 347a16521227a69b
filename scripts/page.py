#!/usr/bin/env python3
"""Uses the local page in headless Chromium and Firefox, on a throwaway network.

Run it through `.ci/browsers`, which installs what it needs.
"""

from __future__ import annotations

import argparse
import os
import tempfile
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from browsing import interruptions, publishing, reading, saving, waits
from browsing.browser import NARROW, browser
from browsing.desk import MEGABYTE, Desk
from browsing.line import line
from browsing.samples import page_saying, pdf
from selenium.common.exceptions import WebDriverException
from testnet import CommandError, Network, network

BROWSERS = ["chromium", "firefox"]
Case = Callable[[Desk], None]
NewDesk = Callable[..., Desk]

failures: list[str] = []


@contextmanager
def desks(net: Network, name: str) -> Iterator[NewDesk]:
    """Gives a way to make desks in one browser. Afterwards no key may be on the disk."""
    made: list[Desk] = []
    publisher, folder = net.client("newsroom").home, net.folder / name
    with browser(name, folder) as driver:

        def new_desk(lane: str, *options: object) -> Desk:
            with_pass = ["--pass", net.dir / "publish.pass"]
            made.append(Desk(net, driver, publisher, lane, *with_pass, *options))
            return made[-1]

        yield new_desk
    folders = [folder / "profile", *(desk.home for desk in made)]
    interruptions.no_key_is_left_in(folders, [key for it in made for key in it.keys])


def run_case(name: str, desk: Desk, case: Case) -> None:
    tab, label = desk.tab, f"{desk.tab.driver.name}: {name}"
    try:
        seconds = waits.timed(case, desk)
        troubles = tab.value("window.troubles")
        assert not troubles, troubles
    except (AssertionError, CommandError, OSError, WebDriverException):
        picture = Path(tempfile.gettempdir()) / f"{tab.driver.name}-{name}.png"
        tab.driver.save_screenshot(str(picture))
        page = " | ".join(filter(None, tab.text().split("\n")))[:2000]
        print(f"FAILED {label}\n{traceback.format_exc()}{picture}: {page}", flush=True)
        failures.append(label)
    else:
        print(f"ok {seconds:5.1f} s  {label}", flush=True)


def run_cases(new_desk: NewDesk, lane: str, cases: Sequence[Case], only: str) -> None:
    """Runs those whose names hold `only`, on one new desk."""
    cases = [case for case in cases if only in case.__name__]
    if not cases:
        return
    desk = new_desk(lane)
    for case in cases:
        desk.tidy()
        run_case(case.__name__, desk, case)
    desk.leave()


def check_in(net: Network, name: str, only: str) -> None:
    outage = interruptions.an_outage_shows_as_errors_that_can_be_retried
    with desks(net, name) as new_desk, line() as connection:
        cut_off = only in outage.__name__ and new_desk(
            "desk", "--socks5", connection.address
        )
        stages = outage(cut_off, connection) if cut_off else iter(())

        def next_stage() -> None:
            if cut_off:
                run_case(outage.__name__, cut_off, lambda _: next(stages, None))

        next_stage()
        run_cases(new_desk, "reader", reading.CASES, only)
        run_cases(new_desk, "desk", saving.CASES, only)
        next_stage()
        run_cases(new_desk, "newsroom", publishing.CASES, only)
        run_cases(new_desk, "desk", interruptions.CASES, only)
        next_stage()


def check(arguments: argparse.Namespace) -> None:
    with network(12, "--capacity", "96MiB") as net, ThreadPoolExecutor() as pool:
        names = [arguments.browser] if arguments.browser else BROWSERS
        list(pool.map(lambda name: check_in(net, name, arguments.only), names))
    if failures:
        raise SystemExit("\n".join(["These cases failed:", *failures]))


def time_all(arguments: argparse.Namespace) -> None:
    with network(12, "--capacity", "192MiB") as net, desks(net, "chromium") as new_desk:
        if arguments.pdfs:
            return waits.of_pdfs(new_desk("reader"), arguments.pdfs)
        waits.of_file(new_desk("reader"), 10_000)
        waits.of_file(desk := new_desk("newsroom"), 100 * MEGABYTE)
        waits.of_folder(desk, 100_000)


def shoot(arguments: argparse.Namespace) -> None:
    def capture(name: str) -> None:
        desk.tab.screenshot(arguments.folder / f"{name}.png")
        size = desk.tab.value("[innerWidth, innerHeight]")
        desk.tab.resize(*NARROW)
        desk.tab.screenshot(arguments.folder / f"{name}-narrow.png")
        desk.tab.resize(*size)

    with network(12) as net, desks(net, arguments.browser or "chromium") as new_desk:
        desk = new_desk("desk")
        statement = pdf([page_saying(f"An example, page {it}") for it in (1, 2, 3)])
        desk.write("Harbour inquiry/summary.txt", b"An example file.\n" * 900)
        desk.write("Harbour inquiry/filings/witness statement.pdf", statement)
        desk.write("Harbour inquiry/quay at dawn.mp4", os.urandom(9_200_000))
        desk.look_up(desk.publish(desk.files / "Harbour inquiry"))
        desk.save("#files [aria-label='Save summary.txt']")
        desk.start("#files [aria-label^='Save quay']")
        desk.tab.click("#files [aria-label^='Read filings']")
        desk.tab.shows("#viewer canvas")
        desk.reach(MEGABYTE)
        capture("folder")
        desk.review(desk.write("report.pdf", statement))
        desk.confirm()
        desk.review(desk.files / "Harbour inquiry")
        capture("publish")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--browser", choices=BROWSERS)
    tasks = parser.add_subparsers(required=True)

    def task(
        name: str, run: Callable[[argparse.Namespace], None], about: str
    ) -> argparse.ArgumentParser:
        (subparser := tasks.add_parser(name, help=about)).set_defaults(run=run)
        return subparser

    task("check", check, "every feature and guard").add_argument(
        "only", nargs="?", default="", help="a part of a case's name"
    )
    task("time", time_all, "waits, or only the first pages of some PDFs").add_argument(
        "pdfs", nargs="*", type=Path
    )
    task("shoot", shoot, "screenshots").add_argument("folder", type=Path)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
