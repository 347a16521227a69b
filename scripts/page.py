#!/usr/bin/env python3
"""Uses the local page and the site in Chromium, Firefox and WebKit, on a throwaway network.

Run it through `.ci/browsers`, which installs what it needs.
"""

from __future__ import annotations

import argparse
import os
import re
import shutil
import tempfile
import threading
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path

from browsing import (
    articles,
    correcting,
    costs,
    documents,
    films,
    folders,
    interruptions,
    keeping,
    kept_saves,
    languages,
    leaks,
    memory,
    odd_films,
    office,
    overload,
    paying,
    publishing,
    reading,
    resuming,
    saving,
    searching,
    seeing,
    starting,
    stories,
    styles,
    tabs,
    trimming,
    truth,
    visits,
    waits,
    watching,
    ways,
)
from browsing.browser import NARROW, browser
from browsing.desk import BROWSERS, MEGABYTE, USUAL_BROWSERS, Case, Desk, Suite
from browsing.line import line
from browsing.samples import page_saying, pdf
from browsing.visitor import Visitor, serving, site_of
from publishing import capacity_for
from selenium.common.exceptions import WebDriverException
from testnet import Client, CommandError, Network, in_parallel, network
from waits import raids

PLACES = ["local", "site"]
# The longest come first.
SUITES = [
    *visits.SUITES,
    *ways.SUITES,
    *tabs.SUITES,
    *films.SUITES,
    *keeping.SUITES,
    *kept_saves.SUITES,
    *languages.SUITES,
    *overload.SUITES,
    *interruptions.SUITES,
    *paying.SUITES,
    *stories.SUITES,
    *correcting.SUITES,
    *seeing.SUITES,
    *trimming.SUITES,
    *odd_films.SUITES,
    *articles.SUITES,
    *saving.SUITES,
    *costs.SUITES,
    *reading.SUITES,
    *folders.SUITES,
    *leaks.SUITES,
    *searching.SUITES,
    *office.SUITES,
    *publishing.SUITES,
    *documents.SUITES,
    *truth.SUITES,
    *styles.SUITES,
]


@contextmanager
def desks(net: Network, publisher: Path, name: str) -> Iterator[Callable[..., Desk]]:
    """Gives a way to make desks in a new browser. Afterwards no key may be on the disk."""
    made: list[Desk] = []
    folder = Path(tempfile.mkdtemp(dir=net.folder, prefix=name))
    with ExitStack() as cleanup:
        driver = cleanup.enter_context(browser(name, folder))

        def new_desk(
            lane: str,
            can_be_cut: bool = False,
            starts_fast: bool = False,
            is_at_site: bool = False,
        ) -> Desk:
            if is_at_site:
                site = cleanup.enter_context(serving(site_of(net)))
                made.append(visitor := Visitor(net, driver, publisher, site, folder))
                visitor.choose(lane, starts_fast)
                return visitor
            proxy = cleanup.enter_context(line()) if can_be_cut else None
            made.append(Desk(net, driver, publisher, lane, proxy, starts_fast))
            cleanup.callback(made[-1].stop)
            return made[-1]

        yield new_desk
    folders = [folder / "profile", *(desk.home for desk in made)]
    interruptions.no_key_is_left_in(folders, [key for it in made for key in it.keys])
    shutil.rmtree(folder)


def run_case(case: Case, desk: Desk) -> bool:
    """Says whether it passed. The page must have thrown nothing, and had nothing blocked."""
    tab, label = desk.tab, f"{desk.tab.driver.name}-{case.__name__}"
    try:
        desk.tidy()
        seconds = waits.timed(case, desk)
        troubles = desk.troubles()
        assert not troubles, troubles
    except (AssertionError, CommandError, OSError, WebDriverException):
        picture = Path(tempfile.gettempdir()) / f"{label}.png"
        tab.driver.save_screenshot(str(picture))
        page = " | ".join(filter(None, tab.text().split("\n")))[:2000]
        print(f"FAILED {label}\n{traceback.format_exc()}{picture}: {page}", flush=True)
        return False
    print(f"ok {seconds:5.1f} s  {label}", flush=True)
    return True


def check(arguments: argparse.Namespace) -> None:
    """Each suite has a browser and a client of its own. They mostly wait, so they run together."""

    def run_suite(name: str, suite: Suite) -> int:
        cases = [it for it in suite.cases if re.search(arguments.only, it.__name__)]
        if not cases or suite.is_slow and not arguments.only:
            return 0
        own = network(12, "--capacity", "36MiB", "--bridges", 1)
        with ExitStack() as cleanup:
            with starts_at_once:
                used = cleanup.enter_context(own) if suite.has_own_network else net
                new_desk = cleanup.enter_context(desks(used, publisher, name))
                desk = new_desk(
                    suite.lane, suite.can_be_cut, suite.starts_fast, suite.is_at_site
                )
            return [run_case(case, desk) for case in cases].count(False)

    names = [arguments.browser] if arguments.browser else BROWSERS
    # Dozens of browsers that start together starve the servers.
    starts_at_once = threading.Semaphore(max(len(os.sched_getaffinity(0)) // 4, 1))
    # A client in a browser keeps its beat less well on a crowded machine, so these take turns.
    # So do the suites with their own stewards, since one that misses a probe counts as absent.
    rounds = [
        [
            (name, it)
            for it in SUITES
            for name in names
            if name in it.browsers
            if it.is_at_site == (place == "site") and it.has_own_network == is_apart
        ]
        for place in ([arguments.at] if arguments.at else PLACES)
        for is_apart in (False, True)
    ]
    with (
        network(12, "--capacity", "1100MiB", "--bridges", 3) as net,
        starting.taken_ports(),
        ThreadPoolExecutor(3 * len(os.sched_getaffinity(0))) as pool,
    ):
        publisher = net.client("newsroom").home
        start = starting.a_browser_outlasts_a_stall
        stalled = [it for it in names if it in USUAL_BROWSERS]
        starts = pool.map(
            start, stalled if re.search(arguments.only, start.__name__) else []
        )
        failures = sum(
            sum(pool.map(lambda run: run_suite(*run), runs)) for runs in rounds
        )
        for _ in starts:
            print(f"ok {start.__name__}")
    if failures:
        raise SystemExit(f"{failures} cases failed")


def time_all(arguments: argparse.Namespace) -> None:
    with (
        network(12, "--capacity", "280MiB") as net,
        desks(
            net,
            (publisher := net.client("newsroom")).home,
            arguments.browser or "chromium",
        ) as new_desk,
    ):
        if arguments.pdfs:
            publish = partial(publisher.run, "publish", "--yes")
            keys = [it.strip() for it in in_parallel(publish, arguments.pdfs)]
            desk = new_desk("reader", starts_fast=not arguments.steady)
            return waits.of_pdfs(desk, dict(zip(arguments.pdfs, keys, strict=True)))
        waits.of_file(new_desk("reader"), 10_000)
        waits.of_file(desk := new_desk("newsroom"), 100 * MEGABYTE)
        waits.of_folder(desk, 100_000)


@contextmanager
def at_site(
    arguments: argparse.Namespace, megabytes: int, lane: str
) -> Iterator[Visitor]:
    """One visitor, on a network with room for a file of this size. Only `reader` has a visit."""
    servers = 30 if arguments.raids else 12
    capacity = capacity_for((megabytes * 11 // 10 + 20) * MEGABYTE, servers)
    with ExitStack() as cleanup:
        net = cleanup.enter_context(
            network(servers, "--capacity", capacity, "--grace", "5m")
        )
        site_of(net)
        publisher = net.client("newsroom").home
        name = arguments.browser or "chromium"
        new_desk = cleanup.enter_context(desks(net, publisher, name))
        desk = new_desk(lane, starts_fast=lane == "reader", is_at_site=True)
        assert isinstance(desk, Visitor)
        if arguments.core is not None:
            memory.hold_to(desk.driver_pid(), arguments.core)
        yield desk


@contextmanager
def timed_part(arguments: argparse.Namespace, desk: Visitor) -> Iterator[None]:
    """It follows the publish, whose lane would only load the machine."""
    Client(desk.publisher).run("client", "stop")
    with raids(desk.net) if arguments.raids else nullcontext():
        yield


def save_large(arguments: argparse.Namespace) -> None:
    stored = arguments.megabytes * arguments.noise // 100
    with at_site(arguments, stored, arguments.lane) as desk:
        document = memory.publish(desk, arguments.megabytes, arguments.noise)
        with timed_part(arguments, desk):
            memory.of_save(desk, document, arguments.kept)


def resume(arguments: argparse.Namespace) -> None:
    with at_site(arguments, arguments.megabytes, arguments.lane) as desk:
        document = Client(desk.publisher).publish(arguments.megabytes * MEGABYTE)
        with timed_part(arguments, desk):
            resuming.of_save(desk, document)


def watch(arguments: argparse.Namespace) -> None:
    size = arguments.kilobits * 125 * arguments.seconds
    with at_site(arguments, size // MEGABYTE, arguments.lane) as desk:
        key = watching.publish_film(desk, arguments.seconds, arguments.kilobits)
        with timed_part(arguments, desk):
            watching.of_film(desk, key, arguments.seconds, arguments.speed)


def shoot(arguments: argparse.Namespace) -> None:
    def capture(name: str) -> None:
        desk.tab.screenshot(arguments.folder / f"{name}.png")
        size = desk.tab.value("[innerWidth, innerHeight]")
        desk.tab.resize(*NARROW)
        desk.tab.screenshot(arguments.folder / f"{name}-narrow.png")
        desk.tab.resize(*size)

    with (
        network(12) as net,
        desks(
            net, net.client("newsroom").home, arguments.browser or "chromium"
        ) as new_desk,
    ):
        desk = new_desk("desk")
        statement = pdf([page_saying(f"An example, page {it}") for it in (1, 2, 3)])
        desk.write("Harbour inquiry/summary.txt", b"An example file.\n" * 900)
        desk.write("Harbour inquiry/filings/witness statement.pdf", statement)
        desk.write("Harbour inquiry/quay at dawn.mp4", os.urandom(9_200_000))
        desk.look_up(desk.publish(desk.files / "Harbour inquiry"))
        desk.save("#files [aria-label='Save summary.txt']")
        desk.start("#files [aria-label^='Save quay']")
        folders.press(desk.tab, "Open filings", "Read witness statement.pdf")
        desk.tab.shows("#viewer canvas")
        desk.reach(MEGABYTE)
        capture("folder")
        desk.review(desk.write("report.pdf", statement))
        desk.confirm()
        desk.review(desk.files / "Harbour inquiry")
        capture("publish")
        desk = new_desk("reader")
        stories.fill_room(desk)
        capture("page")
        desk.tab.click("#timeline .opener")
        desk.tab.shows("#viewer")
        capture("story")
        desk.tab.click("#post-tab")
        desk.pick("#choose-feed", next(desk.files.glob("*.feed")))
        desk.tab.click("#list-entries")
        desk.tab.click("#entries button")
        capture("post")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--browser", choices=BROWSERS)
    parser.add_argument("--at", choices=PLACES, help="check only this one")
    parser.add_argument("--core", type=int, help="the only one for a timed browser")
    parser.add_argument(
        "--raids", action="store_true", help="a tenth fail each minute of a timing"
    )
    tasks = parser.add_subparsers(required=True)

    def task(
        name: str, run: Callable[[argparse.Namespace], None], about: str
    ) -> argparse.ArgumentParser:
        (subparser := tasks.add_parser(name, help=about)).set_defaults(run=run)
        return subparser

    task("check", check, "every feature and guard").add_argument(
        "only", nargs="?", default="", help="a pattern in the cases' names"
    )
    timing = task("time", time_all, "waits, or only the first pages of some PDFs")
    timing.add_argument("pdfs", nargs="*", type=Path)
    timing.add_argument(
        "--steady", action="store_true", help="open them without a fast start"
    )
    large = task("memory", save_large, "a large save at the site")
    large.add_argument("megabytes", type=int)
    large.add_argument("--kept", action="store_true", help="under a passphrase")
    large.add_argument(
        "--noise", type=int, default=100, help="percent. Less takes a smaller network"
    )
    large.add_argument("--lane", default="newsroom")
    kept = task("resume", resume, "a kept save across faults, inside `wide_area`")
    kept.add_argument("megabytes", type=int)
    kept.add_argument("--lane", default="desk")
    film = task("watch", watch, "a film's waits, stalls and memory at the site")
    film.add_argument("--seconds", type=int, default=600)
    film.add_argument("--kilobits", type=int, default=2000, help="a second")
    film.add_argument("--lane", default="reader", help="any other has no visit")
    film.add_argument("--speed", type=float, default=1, help="of playing")
    task("shoot", shoot, "screenshots").add_argument("folder", type=Path)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
