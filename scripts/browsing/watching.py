"""How a long film plays at the site: its first frame, seeks, stalls and memory."""

from __future__ import annotations

import time

from .browser import NARROW
from .desk import MEGABYTE
from .film_samples import write_long_film
from .films import PLAYER
from .memory import used_by
from .visitor import Visitor

SEEKS = (0.8, 0.31, 0.55, 0.12, 0.93)
# Notes the seconds from each press, seek or stop until it plays.
STOPWATCH = """void (() => {
  let since = performance.now();
  window.waits = [];
  window.places = [];
  for (const kind of ["seeking", "waiting"]) addEventListener(kind, () => (since ??= performance.now()), true);
  addEventListener("playing", (event) => {
    if (since) places.push(Math.round(event.target.currentTime));
    if (since) waits.push(Math.round(performance.now() - since) / 1000);
    since = null;
  }, true);
})()"""


def begin(desk: Visitor, key: str) -> None:
    """In a visit of its own."""
    desk.tidy()
    desk.look_up(key)
    desk.tab.value(STOPWATCH)
    desk.tab.click("#view")
    desk.tab.until("waits.length")


def publish_film(desk: Visitor, seconds: int, kilobits: int) -> str:
    desk.tab.go("about:blank")
    film = write_long_film(desk.folder / "film.mp4", seconds, kilobits)
    key = desk.publish(film)
    print(
        f"{desk.tab.driver.name}: {film.stat().st_size // MEGABYTE} MB in {seconds} s"
    )
    film.unlink()
    return key


def of_film(desk: Visitor, key: str, seconds: int, speed: float) -> None:
    tab = desk.tab
    tab.resize(*NARROW)
    empty = peak = used_by(desk.driver_pid())

    begin(desk, key)
    tab.value(f"{PLAYER}.playbackRate = {speed}")
    while not tab.value(f"{PLAYER}.ended"):
        assert "cannot" not in tab.text("#viewer"), tab.text("#viewer")
        peak = max(peak, used_by(desk.driver_pid()))
        time.sleep(1)
    first, *stalls = tab.value("waits")
    print(
        f"Played through: first frame in {first} s, and {len(stalls)} stalls of {sum(stalls):.1f} s in all"
    )
    print("Each began at this second of the film:", tab.value("places")[1:], stalls)
    print(
        f"It used {empty // MEGABYTE} MB with an empty tab, and at most {(peak - empty) // MEGABYTE} MB more"
    )

    # These come last, since what a page leaves in memory would count against the next.
    begin(desk, key)
    for count, share in enumerate(SEEKS, 2):
        time.sleep(8)
        tab.value(f"{PLAYER}.currentTime = {share * seconds}")
        tab.until(f"waits.length >= {count} && !{PLAYER}.seeking")
    print("The first frame, and then each seek or stall, in s:", tab.value("waits"))
