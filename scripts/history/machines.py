"""One machine's part in a run on several. They share only a seed and the time."""

from __future__ import annotations

import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from testnet import Document, in_parallel, run

from history import evidence, nodes
from history.feeds import Feeds
from history.judge import SIEGE_ONLY, all_but
from history.load import PASSES, Load, pass_path
from history.mix import Mix
from history.nemesis import RAIDS, VERBS, Nemesis
from history.record import GRACE_SECONDS, STRIPE_BYTES, Recorder, read
from history.timeline import SEED_STRIPES, Timeline

# After a raid, the disks are read at both these times.
READING_SECONDS, REST_SECONDS = (8, 20), 24
# Machines begin a reading within this time of each other.
SKEW_SECONDS = 3
FIRST_SERVER_PORT = 7403


def start(network: Path) -> None:
    """Starts this machine's servers and stewards, who accept the reporters' passes."""
    in_parallel(nodes.start, evidence.server_folders(network))
    ids = [
        f"{pass_path(network, name).with_suffix('.id').read_text()}:{stripes * STRIPE_BYTES}"
        for name, stripes in PASSES.items()
    ]
    for folder in network.glob("stewards/*"):
        is_new = not (folder / "steward.log").exists()
        nodes.start(folder)
        if is_new:
            run("steward", "pass", "accept", "--dir", folder, *ids)


@contextmanager
def clients(record: Recorder, network: Path) -> Iterator[Load]:
    with tempfile.TemporaryDirectory() as folder:
        load = Load(record, network, Path(folder))
        try:
            yield load
        finally:
            load.dismiss()


def load(
    record: Recorder, network: Path, servers: int, until: int, lanes: list[str]
) -> None:
    record.note(
        "plan", servers=servers, grace=GRACE_SECONDS, promises=all_but(*SIEGE_ONLY)
    )
    files = ["--network", network / "network.toml", "--pass", network / "publish.pass"]
    run("steward", "seed", "--count", SEED_STRIPES, *files)
    with clients(record, network) as load, Mix(load, lanes, rest_seconds=1).running():
        time.sleep(max(0, until - time.time()))


def recall(record: Recorder, network: Path) -> None:
    saved = Timeline(read([record.path])).saved.values()
    with clients(record, network) as load:
        load.documents += [
            Document(it["key"], it["size"], it["sha256"]) for it in saved
        ]
        Feeds(load).catch_up()
        load.read_back()
        evidence.note_stripes(record, network, load.documents)


def strike(
    record: Recorder, here: nodes.Nodes, at: int, raids: int, spared: set[int]
) -> None:
    """Every fault but cuts and full disks, which are for whoever runs the machines."""
    nemesis = Nemesis(record, here, seed=at)
    kinds = [it for it in VERBS if not it.startswith(("cut", "fill"))]
    for raid in range(raids):
        time.sleep(max(0, at - time.time()))
        if raid == 0:
            nemesis.back_up()
        nemesis.raid(raid, kinds, [], spared)
        at += RAIDS[raid % len(RAIDS)][2]
        for seconds in READING_SECONDS:
            time.sleep(max(0, at + seconds - time.time()))
            name = f"{seconds} s after raid {raid}"
            evidence.read_disks(record, here.dir, name, SKEW_SECONDS)
        at += REST_SECONDS


def twins_guards(record: Recorder) -> list[int]:
    """The servers that the twins have links to, by the ports that `evidence found` gives."""
    run = Timeline(read([record.path]))
    looks = (look for it in run.events["twins"] for look in run.looks[it["idle"]])
    ports = {int(link.rpartition(":")[2]) for it in looks for link in it["links"]}
    return sorted(port - FIRST_SERVER_PORT for port in ports)
