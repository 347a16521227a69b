"""How a long film plays at the site: its first frame, seeks, stalls and memory."""

from __future__ import annotations

import time
from typing import Any

from .browser import NARROW
from .desk import MEGABYTE
from .film_samples import H264, ffmpeg, write_film
from .films import PLAYER
from .memory import used_by
from .visitor import Visitor

CLIP_SECONDS = 10
SEEKS = (0.8, 0.31, 0.55, 0.12, 0.93)
# Notes the seconds from each press, seek or stop until it plays.
STOPWATCH = """void (() => {
  let since = performance.now();
  window.waits = [];
  for (const kind of ["seeking", "waiting"]) addEventListener(kind, () => (since ??= performance.now()), true);
  addEventListener("playing", () => {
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


def of_film(desk: Visitor, seconds: int, kilobits: int, speed: float) -> None:
    tab, film = desk.tab, desk.folder / "film.mp4"
    driver: Any = tab.driver
    tab.go("about:blank")
    # A key frame every five seconds, and its header last.
    coding = H264.replace("-g 30", "-g 150")
    picture_bits = (kilobits - 16) * 1000
    clip = desk.folder / "clip.mp4"
    write_film(clip, coding, CLIP_SECONDS, picture_bits, "854x480", 30)
    ffmpeg("-stream_loop", -1, "-i", clip, "-t", seconds, "-c", "copy", film)
    key = desk.publish(film)
    print(f"{driver.name}: {film.stat().st_size // MEGABYTE} MB in {seconds} s")
    film.unlink()
    tab.resize(*NARROW)
    empty = peak = used_by(driver.service.process.pid)

    begin(desk, key)
    for count, share in enumerate(SEEKS, 2):
        time.sleep(8)
        tab.value(f"{PLAYER}.currentTime = {share * seconds}")
        tab.until(f"waits.length >= {count} && !{PLAYER}.seeking")
    print("The first frame, and then each seek or stall, in s:", tab.value("waits"))

    begin(desk, key)
    tab.value(f"{PLAYER}.playbackRate = {speed}")
    while not tab.value(f"{PLAYER}.ended"):
        assert "cannot" not in tab.text("#viewer"), tab.text("#viewer")
        peak = max(peak, used_by(driver.service.process.pid))
        time.sleep(1)
    first, *stalls = tab.value("waits")
    print(
        f"Played through: first frame in {first} s, and {len(stalls)} stalls of {sum(stalls):.1f} s in all"
    )
    print(
        f"It used {empty // MEGABYTE} MB with an empty tab, and at most {(peak - empty) // MEGABYTE} MB more"
    )
