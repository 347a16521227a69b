"""Films that ffmpeg makes. Each frame's brightness says when it is, so a test can tell what is on the screen."""

from __future__ import annotations

import struct
import subprocess
from pathlib import Path

from .browser import program

SECONDS = 620
SECONDS_A_LEVEL = 3
CLIP_SECONDS = 10
H264 = "-c:v libx264 -preset veryfast -g 30 -sc_threshold 0 -b_strategy 0 -c:a aac -b:a 16k"
VP8 = "-c:v libvpx -deadline realtime -cpu-used 8 -g 30 -c:a libopus -b:a 16k -compression_level 0"


def ffmpeg(*words: object) -> None:
    quiet = ["-nostdin", "-y", "-loglevel", "error"]
    subprocess.run([program("ffmpeg"), *quiet, *map(str, words)], check=True)


def write_film(
    path: Path,
    coding: str = H264,
    seconds: int = SECONDS,
    bits_a_second: int = 130_000,
    size: str = "128x72",
    frames_a_second: int = 10,
) -> Path:
    """The noise makes it as large as is asked for."""
    grey = f"geq=lum='16+mod(T/{SECONDS_A_LEVEL},219)':cb=128:cr=128"
    picture = (
        f"color=s=16x16:r={frames_a_second},{grey},scale={size},noise=c0s=16:c0f=t"
    )
    sources = ["-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", "sine=r=16000"]
    rate = ["-b:v", bits_a_second, "-maxrate", bits_a_second, "-bufsize", bits_a_second]
    ffmpeg(*sources, "-t", seconds, "-threads", 1, *rate, *coding.split(), path)
    return path


def write_long_film(path: Path, seconds: int, kilobits: int) -> Path:
    """A clip of a phone's size, repeated. It has a key frame every five seconds, and its header last."""
    coding = H264.replace("-g 30", "-g 150")
    picture_bits = (kilobits - 16) * 1000
    clip = path.with_stem("clip")
    write_film(clip, coding, CLIP_SECONDS, picture_bits, "854x480", 30)
    ffmpeg("-stream_loop", -1, "-i", clip, "-t", seconds, "-c", "copy", path)
    return path


def write_sound(path: Path) -> Path:
    noise = ["-f", "lavfi", "-i", "anoisesrc=r=32000"]
    ffmpeg(*noise, "-t", SECONDS, "-b:a", "128k", "-compression_level", 9, path)
    return path


def repacked(film: Path, path: Path, options: str) -> Path:
    ffmpeg("-i", film, "-c", "copy", *options.split(), path)
    return path


def padded(film: Path, path: Path, count: int) -> Path:
    """With `count` bytes of nothing before the header at its end, which cost the network almost nothing."""
    content = film.read_bytes()
    header = content.rindex(b"moov") - 4
    with path.open("wb") as file:
        file.write(content[:header] + struct.pack(">I4s", count, b"free"))
        file.seek(header + count)
        file.write(content[header:])
    return path


def with_endless_table(film: Path, path: Path) -> Path:
    """Each track claims four billion samples of one byte."""
    first, *rest = film.read_bytes().split(b"stsz")
    claim = struct.pack(">III", 0, 1, 0xFFFF_FFFF)
    path.write_bytes(b"stsz".join([first, *(claim + it[12:] for it in rest)]))
    return path
