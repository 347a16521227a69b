"""B5031. What a film's author has trimmed off or switched off is not played."""

from __future__ import annotations

import struct
from pathlib import Path

from testnet import run

from .browser import Tab
from .desk import BROWSERS, MEGABYTE, Desk, Suite
from .film_samples import H264, SECONDS_A_LEVEL, ffmpeg, padded, write_film
from .films import LEVEL, PLAYER, SAMPLES, play, sample

# Key frames are 30 s apart, so a cut here leaves nine levels of brightness hidden.
CUT_SECONDS = 57
LENGTH_SECONDS = 30


def footage(path: Path) -> Path:
    coding = H264.replace("-g 30", "-g 300")
    return write_film(path, coding, seconds=120, bits_a_second=20_000)


def cut_at_the_start(path: Path) -> Path:
    whole = sample(path.parent, "footage.mp4")
    ffmpeg("-ss", CUT_SECONDS, "-i", whole, "-t", LENGTH_SECONDS, "-c", "copy", path)
    return path


def cleaned(path: Path) -> Path:
    """Cleaning drops its end and writes its tables anew, for browsers to judge."""
    run("clean", "--output", path, sample(path.parent, "short.mp4"))
    return path


def in_fragments(path: Path) -> Path:
    """Only its edit lists cut it, at both ends."""
    flags = "-c copy -movflags frag_keyframe+delay_moov"
    ffmpeg("-i", sample(path.parent, "footage.mp4"), *flags.split(), path)
    content, at = bytearray(path.read_bytes()), 0
    for _track in range(2):
        at = content.index(b"elst", at + 1)
        (scale,) = struct.unpack_from(">I", content, content.index(b"mdhd", at) + 16)
        edit = (LENGTH_SECONDS * 1000, CUT_SECONDS * scale)
        struct.pack_into(">II", content, at + 12, *edit)
    path.write_bytes(content)
    return path


def cut_at_the_end(path: Path) -> Path:
    """Only its edit lists are shortened."""
    content = sample(path.parent, "footage.mp4").read_bytes()
    first, *lists = content.split(b"elst")
    length = struct.pack(">I", LENGTH_SECONDS * 1000)
    path.write_bytes(
        b"elst".join([first, *(it[:8] + length + it[12:] for it in lists)])
    )
    return path


def in_two_parts(path: Path) -> Path:
    """It plays 15 s from the cut, and 15 s from later. The header is last, so no offset moves."""
    content = bytearray(sample(path.parent, "footage.mp4").read_bytes())
    header = content.rindex(b"moov")
    at = len(content)
    while (at := content.rfind(b"elst", header, at)) >= 0:
        (scale,) = struct.unpack_from(">I", content, content.index(b"mdhd", at) + 16)
        starts = (CUT_SECONDS * scale, 90 * scale)
        edits = b"".join(struct.pack(">III", 15_000, it, 1 << 16) for it in starts)
        content[at + 8 : at + 24] = struct.pack(">I", 2) + edits
        for name in (b"elst", b"edts", b"trak", b"moov"):
            place = content.rindex(name, header, at + 4) - 4
            (size,) = struct.unpack_from(">I", content, place)
            struct.pack_into(">I", content, place, size + 12)
    path.write_bytes(content)
    return path


def behind_a_track_that_is_off(path: Path) -> Path:
    white = "-f lavfi -i color=white:s=128x72:r=10:d=120 -map 1 -map 0 -c copy -c:v:0 libx264"
    switches = "-disposition:v:0 0 -disposition:v:1 default"
    whole = sample(path.parent, "footage.mp4")
    ffmpeg("-i", whole, *white.split(), *switches.split(), path)
    return path


SAMPLES.update(
    {
        "footage.mp4": footage,
        "late.mp4": cut_at_the_start,
        "late-large.mp4": lambda it: padded(
            sample(it.parent, "late.mp4"), it, 140 * MEGABYTE
        ),
        "short-copy.mp4": cleaned,
        "cut-fragments.mp4": in_fragments,
        "parts.mp4": in_two_parts,
        "short.mp4": cut_at_the_end,
        "replaced.mp4": behind_a_track_that_is_off,
    }
)


def shows_footage_from(tab: Tab, seconds: float) -> None:
    """Waits for a moment at which the picture is that many seconds ahead of the player's time."""
    tab.until(f"{PLAYER}?.readyState >= 2 && !{PLAYER}.seeking")
    tab.value(f"void Object.assign({PLAYER}, {{muted: true}}).play().catch(() => {{}})")
    tab.until(f"{PLAYER}.currentTime > 0.5")
    level = f"({PLAYER}.currentTime + {seconds}) / {SECONDS_A_LEVEL}"
    tab.until(f"Math.abs({LEVEL} - {level}) < 4")


def a_trimmed_film_begins_at_its_cut(desk: Desk) -> None:
    play(desk, "late.mp4")
    shows_footage_from(desk.tab, CUT_SECONDS)
    assert abs(desk.tab.value(f"{PLAYER}.duration") - LENGTH_SECONDS) < 1


def one_too_large_to_fetch_whole_begins_at_its_next_key_frame(desk: Desk) -> None:
    play(desk, "late-large.mp4")
    shows_footage_from(desk.tab, CUT_SECONDS)
    desk.tab.shows("#viewer", "its first 3 seconds cannot be played here")
    desk.tab.value(f"{PLAYER}.currentTime = 0")
    shows_footage_from(desk.tab, CUT_SECONDS)


def a_trimmed_film_ends_at_its_cut(desk: Desk) -> None:
    for name in ("short.mp4", "short-copy.mp4"):
        play(desk, name)
        shows_footage_from(desk.tab, 0)
        ends_at_its_cut(desk.tab)


def a_film_in_fragments_ends_at_its_cut(desk: Desk) -> None:
    """B5446."""
    play(desk, "cut-fragments.mp4")
    shows_footage_from(desk.tab, CUT_SECONDS)
    desk.tab.value(f"{PLAYER}.currentTime = {LENGTH_SECONDS - 2}")
    desk.tab.until(f"{PLAYER}.ended || {PLAYER}.currentTime > {LENGTH_SECONDS + 1}")
    assert desk.tab.value(f"{PLAYER}.currentTime") < LENGTH_SECONDS + 1


def ends_at_its_cut(tab: Tab) -> None:
    assert abs(tab.value(f"{PLAYER}.duration") - LENGTH_SECONDS) < 1
    tab.value(f"{PLAYER}.currentTime = {LENGTH_SECONDS - 2}")
    tab.until(f"{PLAYER}.ended")
    assert tab.value(f"{PLAYER}.currentTime") < LENGTH_SECONDS + 1


def a_film_in_parts_is_played_rightly_or_not_at_all(desk: Desk) -> None:
    play(desk, "parts.mp4")
    if desk.tab.driver.name == "chrome":
        shows_footage_from(desk.tab, CUT_SECONDS)
    else:
        desk.tab.shows("#viewer", "would play what was cut out")
        assert not desk.tab.sees("#viewer video")


def a_track_that_is_switched_off_is_not_played(desk: Desk) -> None:
    play(desk, "replaced.mp4")
    shows_footage_from(desk.tab, 0)


def known_bug_b5280_firefox_lacks_the_start_of_a_trimmed_film(desk: Desk) -> None:
    play(desk, "late.mp4")
    shows_footage_from(desk.tab, CUT_SECONDS)
    assert "cannot be played here" in desk.tab.text("#viewer"), "B5280 may be fixed"


CASES = [
    a_trimmed_film_begins_at_its_cut,
    a_trimmed_film_ends_at_its_cut,
    a_film_in_fragments_ends_at_its_cut,
    a_film_in_parts_is_played_rightly_or_not_at_all,
    a_track_that_is_switched_off_is_not_played,
]
SUITES = [
    Suite("desk", CASES, browsers=BROWSERS),
    Suite(
        "desk",
        [known_bug_b5280_firefox_lacks_the_start_of_a_trimmed_film],
        browsers=["firefox"],
    ),
    Suite(
        "desk",
        [
            a_trimmed_film_begins_at_its_cut,
            one_too_large_to_fetch_whole_begins_at_its_next_key_frame,
        ],
        is_at_site=True,
        browsers=BROWSERS,
    ),
]
