"""B5044 and B5045: files from real encoders that the browser alone plays, and MediaSource does not as they are."""

from __future__ import annotations

from pathlib import Path

from .browser import query
from .desk import BROWSERS, MEGABYTE, Desk, Suite
from .film_samples import H264, SECONDS_A_LEVEL, VP8, ffmpeg, repacked, write_film
from .films import LEVEL, PLAYER, SAMPLES, play, plays_at, sample, seek

# Plays fast, in whichever player there is just now.
HURRY = f"""((it) => it?.readyState >= 2 && !it.ended &&
  Object.assign(it, {{muted: true, playbackRate: 3}}).play().catch(() => {{}}))({PLAYER})"""
PAUSE = "-vf select='not(between(t,3,4.45)+between(t,10,14.95))' -fps_mode passthrough"


def with_pauses(path: Path) -> Path:
    """The second pause ends with a key frame, and so with a new cluster."""
    whole = write_film(path.with_stem("unbroken"), VP8, seconds=30)
    ffmpeg("-i", whole, *f"{PAUSE} {VP8} -force_key_frames 15".split(), path)
    return path


def with_short_sound(path: Path) -> Path:
    """ffmpeg writes the last of the sound after later pictures."""
    return write_film(path, f"{VP8} -af atrim=0:25", seconds=60)


def too_large_to_fetch_whole(path: Path) -> Path:
    """It ends with an empty element, which costs the network almost nothing."""
    content, count = sample(path.parent, "fading.webm").read_bytes(), 140 * MEGABYTE
    with path.open("wb") as file:
        file.write(content + b"\xec\x01" + count.to_bytes(7, "big"))
        file.truncate(file.tell() + count)
    return path


def with_plain_sound(path: Path) -> Path:
    film = write_film(path.with_suffix(".mp4"), H264, seconds=15)
    return repacked(film, path, "-c:a pcm_s16le")


def of_varying_rate(path: Path) -> Path:
    sound = "aevalsrc='0.5*sin(3000*t)+gte(t,60)*0.2*(random(0)-0.5)':s=32000"
    coding = "-compression_level 9 -q:a 7 -write_xing 0"
    ffmpeg("-t", 120, "-f", "lavfi", "-i", sound, *coding.split(), path)
    return path


SAMPLES.update(
    {
        "call.webm": with_pauses,
        "fading.webm": with_short_sound,
        "fading-large.webm": too_large_to_fetch_whole,
        "camera.mov": with_plain_sound,
        "piped.mp3": of_varying_rate,
    }
)


def plays_to_its_end(desk: Desk, name: str, seconds: int) -> None:
    tab = desk.tab
    play(desk, name)
    tab.until(f"({HURRY}, {PLAYER}?.ended)")
    assert abs(tab.value(f"{PLAYER}.currentTime") - seconds) < 1
    assert abs(tab.value(LEVEL) - seconds / SECONDS_A_LEVEL) < 3
    assert "cannot" not in tab.text("#viewer"), tab.text("#viewer")


def a_film_whose_picture_pauses_plays_to_its_end(desk: Desk) -> None:
    plays_to_its_end(desk, "call.webm", 30)


def so_does_one_whose_sound_ends_early(desk: Desk) -> None:
    plays_to_its_end(desk, "fading.webm", 60)


def uncompressed_sound_is_heard(desk: Desk) -> None:
    play(desk, "camera.mov")
    plays_at(desk.tab, 0)
    desk.tab.until(f"{PLAYER}.webkitAudioDecodedByteCount > 0")
    assert "No sound" not in desk.tab.text("#viewer")


def an_mp3_without_a_summary_ends_at_its_true_length(desk: Desk) -> None:
    tab = desk.tab
    play(desk, "piped.mp3")
    plays_at(tab, 0)
    tab.shows("#viewer", "the length is a guess")
    seek(tab, 50)
    tab.value(f"{PLAYER}.currentTime = {PLAYER}.duration - 1")
    tab.value(f"{PLAYER}.playbackRate = 4")
    tab.until(f"{PLAYER}.ended")
    assert abs(tab.value(f"{PLAYER}.duration") - 120) < 1


def known_bug_b5581_one_too_large_to_fetch_whole_stops(desk: Desk) -> None:
    play(desk, "fading-large.webm")
    notice = f"{query('#viewer')}.innerText"
    desk.tab.until(f"({HURRY}, {notice}.includes('too large to fetch first'))")


FILMS = [
    a_film_whose_picture_pauses_plays_to_its_end,
    so_does_one_whose_sound_ends_early,
]
SUITES = [
    Suite("desk", FILMS, browsers=BROWSERS),
    Suite("desk", FILMS, is_at_site=True),
    Suite(
        "desk",
        [known_bug_b5581_one_too_large_to_fetch_whole_stops],
        is_at_site=True,
        browsers=["chromium"],
    ),
    Suite(
        "desk",
        [uncompressed_sound_is_heard, an_mp3_without_a_summary_ends_at_its_true_length],
        browsers=["chromium"],
    ),
]
