"""Trials of a network with no faults: cleaned pictures, stories that have arrived, spare copies and monthly plans."""

from __future__ import annotations

import hashlib
import re
import struct
import subprocess
import threading
import time
import zlib
from pathlib import Path

import bill
from testnet import Client as Follower
from testnet import Document, Network, run

from history import counters, evidence
from history.load import Client, Load, attempt
from history.record import MARKER, Recorder

# Each kind of file, and how ffmpeg makes one.
PICTURES = {
    "jpg": ["-frames:v", "1"],
    "png": ["-frames:v", "1"],
    "mp4": ["-t", "1", "-metadata", f"artist={MARKER}"],
    "mov": ["-t", "1", "-metadata:s:v", f"handler_name={MARKER}"],
}
PNG_HEAD_BYTES = 33
# One is within the root stack. The other is larger than all that is read ahead in a publication.
STORY_BYTES = [100_000, 4_000_000]
# Longer than a guess at what will be read may last.
QUIET_SECONDS = 10
FILLER_BYTES = [4_000_000, 400_000]
# From Linux's headers.
CLONE_NEWNET = 0x40000000
BILL_SECONDS = 5


def ffmpeg(*arguments: object) -> bytes:
    return subprocess.check_output(["ffmpeg", "-v", "error", *map(str, arguments)])


def make_picture(path: Path) -> None:
    """The marker stands where a camera or an editor would write its owner's name."""
    ffmpeg("-f", "lavfi", "-i", "testsrc", *PICTURES[path.suffix[1:]], path)
    data, note = path.read_bytes(), b"Author\0" + MARKER.encode()
    if path.suffix == ".jpg":
        comment = b"\xff\xfe" + struct.pack(">H", len(note) + 2) + note
        path.write_bytes(data[:2] + comment + data[2:])
    elif path.suffix == ".png":
        check = zlib.crc32(b"tEXt" + note)
        chunk = struct.pack(f">I4s{len(note)}sI", len(note), b"tEXt", note, check)
        path.write_bytes(data[:PNG_HEAD_BYTES] + chunk + data[PNG_HEAD_BYTES:])


def picture_facts(path: Path) -> dict[str, object]:
    data, pixels = path.read_bytes(), ffmpeg("-i", path, "-f", "rawvideo", "-")
    return {
        "sha256": hashlib.sha256(data).hexdigest(),
        "pixels": hashlib.sha256(pixels).hexdigest(),
        "is_marked": MARKER.encode() in data,
    }


def publish_cleaned(load: Load, author: Client) -> None:
    for kind in PICTURES:
        original, copy = (load.folder / f"{it}.{kind}" for it in ["taken", "cleaned"])
        make_picture(original)
        before, start = picture_facts(original), time.time()
        _, error = attempt("clean", "--output", copy, original)
        load.record.note(
            "clean",
            start,
            client=original.name,
            error=error,
            before=before,
            after=picture_facts(original),
            copy=picture_facts(copy) if copy.exists() else None,
        )
        if copy.exists():
            load.publish_path(author, copy, None)


def open_stories(net: Network, load: Load, author: Client) -> None:
    """A link's rate cannot show a read, so couriers' counts are taken. Nobody else is reading."""
    reader = load.must_join("desk")

    def count_reads(what: str, document: Document) -> None:
        time.sleep(QUIET_SECONDS)
        start, before = time.time(), net.totals()["courier_gets"]
        load.fetch(reader, document, what)
        time.sleep(QUIET_SECONDS)
        reads = net.totals()["courier_gets"] - before
        load.record.note("reads", start, what=what, key=document.key, count=reads)

    *stories, other = (must_publish(load, author, it) for it in [*STORY_BYTES, 100_000])
    feeds = [post_to_new_feed(author, it) for it in stories]
    load.leave(author)
    Follower(reader.home).await_stories(feeds, "ready")
    for story in stories:
        count_reads("open", story)
    count_reads("fetch", other)
    load.leave(reader)


def must_publish(load: Load, author: Client, size: int) -> Document:
    if document := load.publish(author, size):
        return document
    raise RuntimeError("a publish failed: see the record")


def post_to_new_feed(author: Client, story: Document) -> str:
    secret = author.home.with_name(f"{story.sha256}.feed")
    address = run("feed", "create", "--output", secret, "--name", MARKER)
    words = ["--home", author.home, "--feed", secret, "--title", MARKER]
    run("feed", "post", *words, stdin=story.key)
    return address.strip()


def fill(load: Load) -> None:
    """Ever smaller files, until the network refuses the smallest."""
    author = load.join_unlimited()
    for size in FILLER_BYTES:
        while load.publish(author, size):
            pass
    load.leave(author)


def read_spares(record: Recorder, net: Network, name: str) -> None:
    """Waits until no holder has given a copy for a while."""
    before = -1
    while (given := net.totals()["spare_given_blocks"]) != before:
        before = given
        time.sleep(QUIET_SECONDS)
    start, folders = time.time(), evidence.server_folders(net.dir)
    disks, spares = (evidence.of_each(folders, it) for it in ["blocks", "spares"])
    record.note("spares", start, round=name, disks=disks, spares=spares)


def enter_own_network() -> None:
    """With packets of an ordinary size, so that their headers count as on a real line."""
    if counters.LIBC.unshare(CLONE_NEWNET):
        raise PermissionError("a network namespace needs root")
    ordinary_packets = ["mtu", "1500", "gso_max_segs", "1"]
    subprocess.check_call(["ip", "link", "set", "lo", "up", *ordinary_packets])


def give_plans(record: Recorder, net: Network, monthly_bytes: int) -> None:
    """Each server gets the plan and a fast port, with nothing saved."""
    net.fault("kill", range(net.size))
    with evidence.DISKS:
        bill.limit(net, monthly_bytes, port=True, burst=False)
    record.note("tariff", monthly_bytes=monthly_bytes)
    net.fault("restart", range(net.size))


def read_bills(record: Recorder, stop: threading.Event) -> None:
    while not stop.wait(BILL_SECONDS):
        start, counts = time.time(), bill.counted()
        record.note("bill", start, sent=counts[::2], received=counts[1::2])


def end_plans(net: Network) -> None:
    """The files are read back on a lane that no such plan admits."""
    for folder in evidence.server_folders(net.dir):
        settings = folder / "server.toml"
        lines = r"(?m)^(bandwidth|port_speed) = .*"
        with evidence.DISKS:
            settings.write_text(re.sub(lines, "", settings.read_text()))
    net.restart_all()
