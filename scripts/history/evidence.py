"""Reads servers' disks, logs and memory from outside, with the `evidence` example."""

from __future__ import annotations

import json
import os
import random
import re
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from typing import Any

from testnet import PROGRAM, CommandError, Document, in_parallel, run

from history.record import MARKER, Event, Recorder
from history.stalls import MACHINE

EVIDENCE = os.environ.get("EVIDENCE", str(Path(PROGRAM).parent / "examples/evidence"))
SEARCHED_MAX = 100
FOLDERS_AT_ONCE = 16
# A guard states no capacity. It needs room for the roster and a log.
GUARD_BYTES_MAX = 1 << 20
# Readings that follow keys take at most this share of the time.
READING_SHARE, KEY_POLL_SECONDS = 0.25, 0.1
# Held while disks are read, made or erased.
DISKS = threading.Lock()

Disks = dict[str, dict[str, int]]


def run_example(*arguments: object, stdin: str = "") -> list[Any]:
    command = [EVIDENCE, *map(str, arguments)]
    output = subprocess.check_output(command, input=stdin, text=True)
    return [json.loads(line) for line in output.splitlines()]


def of_each(folders: list[Path], *arguments: object) -> dict[str, Any]:
    starts = range(0, len(folders), FOLDERS_AT_ONCE)
    parts = [folders[at : at + FOLDERS_AT_ONCE] for at in starts]
    answers = in_parallel(lambda part: run_example(*arguments, *part), parts)
    flat = [answer for part in answers for answer in part]
    return {it.name: answer for it, answer in zip(folders, flat, strict=True)}


def server_folders(network: Path) -> list[Path]:
    return sorted(network.glob("servers/*"))


def read_disks(record: Recorder, network: Path, name: str, pause: float = 0) -> Event:
    """Two passes, since one can miss a copy that is moving between two servers.

    Two cannot, if every machine has ended the first before any begins the second.
    """
    with DISKS:
        start, folders = time.time(), server_folders(network)
        disks: Disks = of_each(folders, "blocks")
        time.sleep(pause)
        for server, masks in of_each(folders, "blocks").items():
            for stripe, mask in masks.items():
                disks[server][stripe] = disks[server].get(stripe, 0) | mask
        return record.note("reading", start, round=name, disks=disks)


def read_after_keys(
    record: Recorder, network: Path, documents: list[Document], stop: threading.Event
) -> None:
    """Reads the disks whenever `documents` grows, before repair can make up for a missing copy."""
    known = 0
    while not stop.wait(KEY_POLL_SECONDS):
        if len(documents) > known:
            known = len(documents)
            it = read_disks(record, network, f"after key {known}")
            stop.wait((it["end"] - it["start"]) * (1 / READING_SHARE - 1))


def stripes(network: Path, documents: list[Document]) -> list[list[str] | None]:
    files = network / "network.toml", network / "publish.pass"
    return run_example("stripes", *files, stdin="\n".join(it.key for it in documents))


def note_stripes(record: Recorder, network: Path, documents: list[Document]) -> None:
    for document, names in zip(documents, stripes(network, documents), strict=True):
        record.note("stripes", key=document.key, stripes=names)


def seize(record: Recorder, network: Path) -> None:
    """Takes every log, status and list of files, and searches a sample of the stores."""
    folders = server_folders(network)
    sample = random.sample(folders, min(len(folders), SEARCHED_MAX))
    stores = of_each(sample, "search", MARKER)
    for folder in network.glob("stewards/*"):
        text = (folder / "steward.log").read_text(errors="replace")
        record.note("steward", steward=folder.name, log=text)
    for folder, status in zip(folders, in_parallel(status_of, folders), strict=True):
        log = folder / "server.log"
        text = log.read_text(errors="replace") if log.exists() else ""
        record.note(
            "seizure",
            server=folder.name,
            address=tomllib.loads((folder / "server.toml").read_text())["listen"],
            machine=MACHINE,
            status=status,
            files=file_sizes(folder),
            capacity=capacity(folder),
            # An alarm names the server's own files, and a long path would look like a secret.
            log=text.replace(str(folder), "."),
            store=stores.get(folder.name),
        )


def status_of(folder: Path) -> str | None:
    try:
        return run("server", "status", "--dir", folder, "--json")
    except CommandError:
        return None


def file_sizes(folder: Path) -> dict[str, int]:
    while True:
        try:
            return {it.name: it.stat().st_size for it in folder.rglob("*")}
        except FileNotFoundError:
            continue  # A running server renamed a draft.


def capacity(folder: Path) -> int:
    settings = (folder / "server.toml").read_text()
    stated = re.findall(r'(?m)^capacity = "?([\d.]+) ?(\w*)', settings)
    if not stated:
        return GUARD_BYTES_MAX
    number, unit = stated[0]
    base = 1024 if "i" in unit else 1000
    return round(float(float(number) * base ** "BKMGT".index(unit.upper()[:1] or "B")))


def note_memory(record: Recorder, network: Path) -> None:
    servers = {}
    for folder in server_folders(network):
        pid = int((folder / "pid").read_text())
        peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
        servers[folder.name] = [pid, int(peak[0]) * 1024]
    record.note("memory", servers=servers)
