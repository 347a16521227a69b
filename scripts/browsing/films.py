"""Films and sound that play as they arrive. On `reader`, a whole film would take twice a test's patience."""

from __future__ import annotations

import threading
from collections.abc import Callable
from pathlib import Path

from .browser import NARROW, WIDE, Tab, query, wait_for
from .desk import BROWSERS, MEGABYTE, Desk, Suite
from .film_samples import (
    SECONDS,
    SECONDS_A_LEVEL,
    VP8,
    padded,
    repacked,
    with_endless_table,
    write_film,
    write_sound,
)
from .visitor import Visitor, at_site

PLAYER = query("#viewer :is(video, audio)")
# The brightness of the picture, from 0 to 219.
LEVEL = f"""((pen) => {{
  pen.drawImage({PLAYER}, 0, 0, 64, 36);
  const greens = pen.getImageData(0, 0, 64, 36).data.filter((_, at) => at % 4 == 1);
  return greens.reduce((sum, it) => sum + it, 0) / greens.length * 219 / 255;
}})(document.createElement("canvas").getContext("2d"))"""


def of_usual(options: str) -> Callable[[Path], Path]:
    return lambda path: repacked(sample(path.parent, "phone.mp4"), path, options)


SAMPLES: dict[str, Callable[[Path], Path]] = {
    # As a phone records it, with its header last.
    "phone.mp4": write_film,
    "large.mp4": lambda it: padded(sample(it.parent, "phone.mp4"), it, 140 * MEGABYTE),
    "edited.mov": of_usual("-movflags faststart"),
    "fragments.mp4": of_usual("-movflags frag_keyframe"),
    "indexed.mp4": of_usual("-movflags frag_keyframe+empty_moov+dash+global_sidx"),
    "open.webm": lambda it: write_film(it, VP8),
    "clip.mp4": lambda it: write_film(it, seconds=20),
    "hearing.mp3": write_sound,
    "dense.mp4": lambda it: write_film(it, seconds=40, bits_a_second=500_000),
    "endless.mp4": lambda it: with_endless_table(sample(it.parent, "large.mp4"), it),
}
# All browsers play the same publications.
MAKING = threading.RLock()
KEYS: dict[Path, str] = {}


def sample(folder: Path, name: str) -> Path:
    path = folder / name
    return path if path.exists() else SAMPLES[name](path)


def key_of(desk: Desk, name: str) -> str:
    folder = desk.net.folder / "films"
    with MAKING:
        if folder / name not in KEYS:
            folder.mkdir(exist_ok=True)
            KEYS[folder / name] = desk.publish(sample(folder, name))
    return KEYS[folder / name]


def play(desk: Desk, name: str) -> None:
    desk.look_up(key_of(desk, name))
    desk.tab.shows("#item-name", name)
    desk.tab.click("#view")


def plays_at(tab: Tab, seconds: float) -> None:
    """A seek may land on the key frame before its time, which is up to 3 s earlier."""
    tab.until(f"{PLAYER}?.readyState >= 2 && !{PLAYER}.seeking")
    # Some browsers play no sound before a press on the player itself.
    tab.value(f"void Object.assign({PLAYER}, {{muted: true}}).play().catch(() => {{}})")
    start = tab.value(f"{PLAYER}.currentTime")
    assert start >= seconds - 3.1, start
    tab.until(f"{PLAYER}.currentTime > {start + 0.5}")
    if tab.sees("#viewer audio"):
        return
    off = f"Math.abs({LEVEL} - {PLAYER}.currentTime / {SECONDS_A_LEVEL})"
    tab.until(f"{PLAYER}.currentTime < {seconds + 60} && {off} < 4")


def seek(tab: Tab, seconds: float) -> None:
    tab.value(f"{PLAYER}.currentTime = {seconds}")
    plays_at(tab, seconds)


def plays_and_seeks(desk: Desk, name: str) -> None:
    tab = desk.tab
    play(desk, name)
    plays_at(tab, 0)
    assert abs(tab.value(f"{PLAYER}.duration") - SECONDS) < 4
    # Three frames after a key frame, which is where a fragment would end.
    seek(tab, 201.3)
    seek(tab, SECONDS - 2)
    tab.until(f"{PLAYER}.ended")
    assert "cannot" not in tab.text("#viewer"), tab.text("#viewer")


def a_film_of_over_128_mib_plays_and_seeks_as_it_arrives(desk: Desk) -> None:
    plays_and_seeks(desk, "large.mp4")
    seek(desk.tab, 1)
    desk.tab.check_accessibility()


def so_does_a_quicktime_film(desk: Desk) -> None:
    plays_and_seeks(desk, "edited.mov")


def so_does_a_film_in_fragments(desk: Desk) -> None:
    plays_and_seeks(desk, "fragments.mp4")


def so_does_a_film_with_a_leading_index(desk: Desk) -> None:
    plays_and_seeks(desk, "indexed.mp4")


def so_does_a_webm_film(desk: Desk) -> None:
    plays_and_seeks(desk, "open.webm")


def so_does_an_mp3(desk: Desk) -> None:
    """Firefox's MediaSource takes none, so there the site fetches it whole."""
    if desk.tab.driver.name != "firefox":
        plays_and_seeks(desk, "hearing.mp3")


def a_film_that_is_faster_than_the_lane_says_how_long_to_wait(desk: Desk) -> None:
    tab = desk.tab
    play(desk, "dense.mp4")
    tab.shows("#viewer video")
    tab.value(f"{PLAYER}.pause()")
    tab.shows("#viewer", "Pause it for about")
    tab.resize(*NARROW)
    tab.until(f"{PLAYER}.getBoundingClientRect().right <= innerWidth")
    tab.resize(*WIDE)
    tab.click("#close")


@at_site
def a_film_that_cannot_play_says_so_and_offers_a_save(desk: Visitor) -> None:
    play(desk, "endless.mp4")
    desk.tab.shows("#viewer", "cannot play this file as it arrives")
    assert desk.tab.sees("#save") and not desk.tab.sees("#viewer video")


@at_site
def a_film_plays_in_the_single_file(desk: Visitor) -> None:
    desk.visit((desk.site.folder / "lanternshelf.html").as_uri())
    desk.tab.click("#unmetered")
    desk.tab.shows("#connection", "Connected")
    play(desk, "large.mp4")
    plays_at(desk.tab, 0)
    seek(desk.tab, 400)


def an_outage_is_not_blamed_on_the_film(desk: Desk) -> None:
    """B5045. A fetch fails only after a minute, and until then the lane's rate was given as the reason."""
    tab = desk.tab
    play(desk, "dense.mp4")
    tab.shows("#viewer", "Pause it for about")
    with desk.cut_off():
        tab.shows("#connection", "Offline")
        wait_for(lambda: "Pause it" not in tab.text("#viewer"))
        # A fetch that has failed adds its reason.
        assert tab.text("#viewer .notice").endswith("as soon as the network answers.")


def a_film_goes_on_after_an_outage(desk: Desk) -> None:
    tab = desk.tab
    play(desk, "edited.mov")
    plays_at(tab, 0)
    with desk.cut_off():
        tab.shows("#connection", "Offline")
        tab.value(f"{PLAYER}.currentTime = 500")
        tab.shows("#viewer", "goes on by itself")
    plays_at(tab, 500)
    wait_for(lambda: "goes on by itself" not in tab.text("#viewer"))


SUITES = [
    Suite(
        "reader",
        [a_film_goes_on_after_an_outage, an_outage_is_not_blamed_on_the_film],
        can_be_cut=True,
    ),
    Suite(
        "reader",
        [
            a_film_of_over_128_mib_plays_and_seeks_as_it_arrives,
            a_film_that_is_faster_than_the_lane_says_how_long_to_wait,
            so_does_a_film_with_a_leading_index,
        ],
        browsers=BROWSERS,
    ),
    Suite(
        "reader",
        [
            a_film_of_over_128_mib_plays_and_seeks_as_it_arrives,
            a_film_that_cannot_play_says_so_and_offers_a_save,
            so_does_an_mp3,
            a_film_plays_in_the_single_file,
        ],
        is_at_site=True,
        browsers=BROWSERS,
    ),
    Suite(
        "reader",
        [so_does_a_quicktime_film, so_does_a_film_in_fragments, so_does_a_webm_film],
        is_at_site=True,
        browsers=BROWSERS,
    ),
]
