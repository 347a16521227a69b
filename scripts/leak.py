#!/usr/bin/env python3
"""Times a large leak on real processes: checking, publishing, editions and search.

Needs `cargo build --release --bins --example wide_area`. Networks and files live under TMPDIR.
DOCUMENTS is any folder of real documents, such as Debian's `-doc` packages after `dpkg-deb -x`.
`upload` uses only commands that 0.5 has too, so LANTERNSHELF can name either version.
"""

from __future__ import annotations

import argparse
import hashlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from history.record import STRIPE_BYTES
from history.timeline import COLUMNS, COPIES
from publishing import MB, at_once, capacity_for, peak_mb
from subcommands import Subcommands
from testnet import PROGRAM, Client, Network, Usage, network, run

NOTE_CHARS = 520
FOLDER_FILES = 200
# One note in every fifth folder has it.
NAME = "Okonkwo"
QUERIES = [NAME, "memory", "memory device", "the", "the of and", '"the kernel"']


@dataclass(frozen=True)
class Measured:
    output: str
    seconds: float
    cpu_s: float
    peak_mb: float

    def __str__(self) -> str:
        return f"{self.seconds:.1f} s, CPU {self.cpu_s:.0f} s, command {self.peak_mb:.0f} MB"


def measure(*arguments: object) -> Measured:
    start = time.monotonic()
    command = [PROGRAM, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
        assert child.stdout
        output = child.stdout.read()
        _, status, used = os.wait4(child.pid, 0)
    if status:
        raise SystemExit(f"{arguments[0]} failed")
    cpu_s = used.ru_utime + used.ru_stime
    return Measured(output, time.monotonic() - start, cpu_s, used.ru_maxrss * 1024 / MB)


def pid_of(client: Client) -> int:
    return int(json.loads(client.run("client", "status", "--json"))["pid"])


def check(args: argparse.Namespace) -> None:
    """Checks and indexes DOCUMENTS on 8 cores. The pass has no limit, so nothing is priced."""
    with network(12, "--capacity", "24MiB") as net:
        home = net.client("reader").home
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
        it = measure("publish", "--home", home, "--dry-run", "--json", args.documents)
    summary = json.loads(it.output)
    print(
        f"check {len(summary['files'])} files of {summary['bytes'] / MB:.0f} MB: {it}"
    )


def upload(args: argparse.Namespace) -> None:
    """Publishes random bytes on `archive`, in files of 64 MB, and fetches the last one back."""
    room = capacity_for((args.megabytes * 3 // 2 + 200) * MB, 30)
    with network(30, "--capacity", room, "--grace", "10m", "--threads", 2) as net:
        folder, back = net.folder / "leak", net.folder / "back"
        folder.mkdir()
        for number in range(args.megabytes // 64):
            (last := folder / str(number)).write_bytes(os.urandom(64 * MB))
        client = net.client("archive")
        it = measure("publish", "--home", client.home, "--yes", folder)
        peak = peak_mb(pid_of(client))
        client.run("fetch", "--only", last.name, "--output", back, stdin=it.output)
        digests = {hashlib.sha256(path.read_bytes()).digest() for path in (last, back)}
        assert len(digests) == 1
        print(f"upload {args.megabytes // 64 * 64} MB: {it}, client {peak:.0f} MB")


@cache
def prose(documents: Path) -> str:
    paths = sorted(it for it in documents.rglob("*.txt") if it.is_file())
    return re.sub(r"\s+", " ", "".join(it.read_text(errors="ignore") for it in paths))


def write_notes(documents: Path, leak: Path, number: int) -> None:
    text, rng = prose(documents), random.Random(number)
    folder = leak / f"office {number // 50}" / f"case {number}"
    folder.mkdir(parents=True)
    for note in range(FOLDER_FILES):
        start = rng.randrange(len(text) - NOTE_CHARS)
        name = f" {NAME}" if note == number % 5 == 0 else ""
        path = folder / f"note {note}.txt"
        path.write_text(text[start : start + NOTE_CHARS] + name)


def publish_from_page(client: Client, leak: Path) -> None:
    origin, _, ticket = client.run("open", "--no-browser").strip().partition("/#")
    headers, opener = (
        {"Content-Type": "application/json"},
        build_opener(ProxyHandler({})),
    )

    def call(name: str, **body: object) -> Any:
        request = Request(f"{origin}/api/{name}", json.dumps(body).encode(), headers)
        return json.load(opener.open(request))

    headers["Authorization"] = f"Bearer {call('enter', ticket=ticket)['token']}"
    start, pid = time.monotonic(), pid_of(client)
    call("publish", id=call("review", place=list(bytes(leak)), hidden=False)["id"])
    while (transfer := call("state")["transfers"][0])["phase"] != "done":
        assert transfer["phase"] != "failed", transfer
        time.sleep(0.5)
    seconds = time.monotonic() - start
    time.sleep(2)
    print(
        f"page: {seconds:.0f} s, client {peak_mb(pid):.0f} MB,",
        f"then {Usage.of(pid).memory / MB:.0f} MB",
    )


def editions(net: Network, client: Client, leak: Path, key: str) -> None:
    base, office = net.folder / "base.key", leak / "office 0"
    changes: dict[str, Callable[[], object]] = {
        "removal": (office / "case 1/note 1.txt").unlink,
        "rename": partial(office.rename, leak / "renamed"),
    }
    for name, change in changes.items():
        change()
        base.write_text(key)
        before = net.totals()["holder_published_blocks"]
        it = measure("publish", "--home", client.home, "--yes", "--base", base, leak)
        key, blocks = it.output, net.totals()["holder_published_blocks"] - before
        print(f"{name}: {blocks / COLUMNS / COPIES * STRIPE_BYTES / MB:.1f} MB, {it}")


def notes(args: argparse.Namespace) -> None:
    """Publishes notes cut from DOCUMENTS' .txt files, and searches them at 80 ms. Needs root."""
    room = capacity_for(args.files * 1500 + 50 * MB, 30)
    with network(30, "--capacity", room, "--grace", "10m") as net:
        leak, folders = net.folder / "leak", range(args.files // FOLDER_FILES)
        with ProcessPoolExecutor(4) as pool:
            list(pool.map(partial(write_notes, args.documents, leak), folders))
        client = net.client("archive")
        if args.page:
            return publish_from_page(client, leak)
        it = measure("publish", "--home", client.home, "--yes", leak)
        print(f"{args.files} notes: {it}, client {peak_mb(pid_of(client)):.0f} MB")
        if args.editions:
            return editions(net, client, leak, it.output)
        client.run("client", "stop")
        run("testnet", "down", "--dir", net.dir)
        sys.stdout.flush()
        wide_area = Path(PROGRAM).parent / "examples/wide_area"
        inside = [sys.executable, __file__, "search", str(net.folder)]
        subprocess.run(
            [wide_area, "--", *inside], input=it.output, text=True, check=True
        )


def search(args: argparse.Namespace) -> None:
    """The part of `notes` that runs behind `wide_area`. Each search has a cold client."""
    key, net = sys.stdin.read(), args.folder / "net"

    def wait(flag: str, query: str) -> str:
        reader = Client(Path(tempfile.mkdtemp(dir=args.folder)))
        words = [query] if '"' in query else query.split()
        try:
            reader.run("client", "start", "--network", net / "network.toml", flag)
            start = time.monotonic()
            found = reader.run(
                "search", "--no-snippets", "--limit", 10, *words, stdin=key
            )
            seconds = time.monotonic() - start
        finally:
            reader.run("client", "stop")
        assert len(found.splitlines()) == 10
        for path in found.splitlines():
            text = (args.folder / "leak" / path).read_text().lower()
            assert all(word in text for word in re.findall(r"\w+", query.lower()))
        return f"{query} {seconds:.1f}"

    try:
        run("testnet", "up", "--dir", net)
        for name, flag in (("visitor", "--no-steady"), ("steady", "--steady")):
            print(f"{name}, s:", "; ".join(at_once(partial(wait, flag), QUERIES)))
    finally:
        run("testnet", "down", "--dir", net)


def main() -> None:
    commands = Subcommands(__doc__)
    commands.add(check).add_argument("documents", type=Path)
    commands.add(upload).add_argument("--megabytes", type=int, default=4096)
    it = commands.add(notes)
    it.add_argument("documents", type=Path)
    it.add_argument("--files", type=int, default=1_000_000, help="10,000 or more")
    it.add_argument("--page", action="store_true", help="only publish, from the page")
    it.add_argument("--editions", action="store_true", help="in place of searches")
    commands.add(search).add_argument("folder", type=Path)
    commands.run()


if __name__ == "__main__":
    main()
