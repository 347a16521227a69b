#!/usr/bin/env python3
"""The main job: default visitors fetch documents while a tenth of the servers fail each minute.

`here` makes a network on this machine, with 80 ms round trips and a line of 10 Mbit/s for each
visitor. It needs root, and `cargo build --release --bins --example wide_area`.
`fleet` runs on every machine of a network from `fleet.py up`, whose delays are its own.
With `--features trace` in the build, LANTERNSHELF_TRACE names a file for `lane_use.py`.
Each machine writes one record, and `waits_report.py` shows where the time went.
"""

from __future__ import annotations

import argparse
import gzip
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import fleet
import waits_report
from testnet import PROGRAM, Network, continued, network, run
from waits_report import ARTICLE, ASKING_S, DOCUMENTS, MIB, REPORT

Json = dict[str, Any]

# Enough of each size that no visitor reads a file twice.
CATALOG = [*DOCUMENTS * 8, *[REPORT] * 8, *[ARTICLE] * 30]
# From the end of the set-up until the first visitor comes.
LEAD_S = 20
# Those who stay come over this time, so that a raid meets them at different ages.
ARRIVALS_S = 60
RAID_EVERY_S = 60
# Victims stay down this long, so that few fetches are saved by their return.
DOWN_S = 40
METER_S = 20
PROCESSES = 4


@dataclass(frozen=True)
class Plan:
    """When a run begins, in Unix time, and for how many seconds visitors ask."""

    start: int
    seconds: int

    def crowds(self, share: float) -> dict[str, list[object]]:
        """The flags of `bench waits` for each kind of visitor. A whole crowd has a `share` of 1."""
        stay = ["--arrive", self.start, self.start + ARRIVALS_S]
        stay += ["--ask", 0, self.seconds, "--every", 20]
        # A short run has more visitors, so that as many fetches stand behind a p99.
        stayers = round(40 * share * ASKING_S / self.seconds)
        documents = ",".join(map(str, DOCUMENTS))
        return {
            "documents": ["--visitors", 2 * stayers, "--sizes", documents, *stay],
            "pocket": [
                "--visitors",
                stayers,
                "--lane",
                "pocket",
                "--sizes",
                ARTICLE,
                *stay,
            ],
            "brief": [
                *("--visitors", round(1000 * share)),
                *("--arrive", self.start, self.start + self.seconds),
                *("--at-launch", MIB, "--sizes", REPORT, "--ask", 12, 20, "--every", 4),
            ],
        }

    def end(self) -> int:
        return self.start + ARRIVALS_S + self.seconds

    def raid_times(self) -> range:
        return range(self.start + RAID_EVERY_S // 2, self.end(), RAID_EVERY_S)


def publish_catalog(folder: Path, output: Path) -> None:
    files = ["--network", folder / "network.toml", "--pass", folder / "publish.pass"]
    sizes = ",".join(map(str, CATALOG))
    run("bench", "catalog", *files, "--sizes", sizes, "--output", output)


def address_of(home: Path) -> str:
    settings = tomllib.loads((home / "server.toml").read_text())
    return str(settings.get("address", settings["listen"]))


def process_counters(pid: int) -> Json:
    """Seconds on a core and waiting for one, and the bytes written to sockets and files."""
    folder = Path(f"/proc/{pid}")
    threads = [it.read_text().split() for it in folder.glob("task/*/schedstat")]
    stat = (folder / "stat").read_text().rpartition(")")[2].split()
    return {
        "cpu_s": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
        "queued_s": sum(int(it[1]) for it in threads) / 1e9,
        "sent": int((folder / "io").read_text().split()[3]),
    }


def machine_counters() -> Json:
    """The whole machine's, so that the system's work shows too."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    hertz = os.sysconf("SC_CLK_TCK")
    idle = ticks[3] + ticks[4]
    stolen = ticks[7]
    disks = [it.split() for it in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "cpu_s": (sum(ticks) - idle - stolen) / hertz,
        "stolen_s": stolen / hertz,
        "disk_s": sum(int(it[12]) for it in disks if it[2][:2] in ("vd", "sd")) / 1e3,
    }


def meter(plan: Plan, pids: Callable[[], dict[int, str]]) -> list[Json]:
    """What the machine and each house used between readings. `pids` gives each one's house."""
    spans = []
    before: dict[int, Json] = {}
    machine_before: Json = {}
    for at in range(plan.start, plan.end(), METER_S):
        time.sleep(max(0, at - time.time()))
        machine = {"seconds": time.time(), **machine_counters()}
        houses = pids()
        now = {}
        for pid in houses:
            # A process that has been killed gives no reading.
            with suppress(OSError):
                now[pid] = process_counters(pid)
        if machine_before:
            used = [
                {"house": houses[pid], **difference(now[pid], before[pid])}
                for pid in now.keys() & before.keys()
            ]
            spans.append({**difference(machine, machine_before), "servers": used})
        before = now
        machine_before = machine
    return spans


def difference(after: Json, before: Json) -> Json:
    return {name: round(after[name] - before[name], 4) for name in after}


def visit(files: list[object], plan: Plan, share: float) -> list[Json]:
    """Runs this machine's visitors to their end, and returns their fetches."""

    def run_crowd(name: str, flags: list[object]) -> list[Json]:
        words = [PROGRAM, "bench", "waits", *map(str, [*files, *flags])]
        with tempfile.TemporaryFile("w+") as log:
            subprocess.run(words, stdout=log, check=True)
            log.seek(0)
            return [{"crowd": name, **json.loads(line)} for line in log]

    parts = [*plan.crowds(share / PROCESSES).items()] * PROCESSES
    if "LANTERNSHELF_TRACE" in os.environ:
        # A trace tells visitors apart by their processes.
        parts = [
            (name, [flag, 1, *flags])
            for name, (flag, count, *flags) in parts
            for _ in range(int(str(count)))
        ]
    with ThreadPoolExecutor(len(parts)) as pool:
        return [it for fetches in pool.map(run_crowd, *zip(*parts)) for it in fetches]


def save(path: Path, **record: object) -> None:
    text = json.dumps({"cores": os.cpu_count(), **record})
    path.write_bytes(gzip.compress(text.encode()))


def raid_here(net: Network, plan: Plan) -> list[Json]:
    victims = []
    for at in plan.raid_times():
        chosen = random.sample(range(net.size), net.size // 10)
        frozen = chosen[::2]
        killed = chosen[1::2]
        time.sleep(max(0, at - time.time()))
        net.fault("pause", frozen)
        net.fault("kill", killed)
        time.sleep(DOWN_S)
        net.fault("resume", frozen)
        net.fault("restart", killed)
        victims += [
            victim(net.server_dir(it), at, is_frozen=it in frozen) for it in chosen
        ]
    return victims


@contextmanager
def raids(net: Network) -> Iterator[None]:
    """The same raids, for as long as the block runs."""
    is_over = threading.Event()

    def raid_on() -> None:
        first = int(time.time()) - RAID_EVERY_S // 2
        for start in itertools.count(first, RAID_EVERY_S):
            if is_over.is_set():
                return
            raid_here(net, Plan(start, seconds=0))

    with ThreadPoolExecutor(1) as pool:
        raiding = pool.submit(raid_on)
        try:
            yield
        finally:
            is_over.set()
        raiding.result()


def victim(home: Path, at: int, is_frozen: bool) -> Json:
    span = {"from": at, "until": at + DOWN_S}
    return {"address": address_of(home), "is_frozen": is_frozen, **span}


def here(args: argparse.Namespace) -> None:
    # Room for the catalog, three times over and with its spare copies.
    capacity = f"{max(4, 4000 // args.servers)}MiB"
    with network(args.servers, "--capacity", capacity, "--grace", "5m") as net:
        publish_catalog(net.dir, net.folder / "catalog")
        path = ["--line-mbit", "10", "--line-each", *args.path.split()]
        orders = [str(args.output.resolve()), args.share, args.seconds]
        net.continue_far("far", orders, *path)
    waits_report.show([args.output])


def far(folder: Path) -> None:
    """The part of `here` that runs behind the delay."""
    output, share, seconds = json.load(sys.stdin)
    with continued(folder) as net, ThreadPoolExecutor() as pool:

        def pids() -> dict[int, str]:
            files = {it: net.server_dir(it) / "pid" for it in net.running()}
            return {int(it.read_text()): fleet.HOUSES[n % 3] for n, it in files.items()}

        plan = Plan(int(time.time()) + LEAD_S, seconds)
        victims = pool.submit(raid_here, net, plan)
        spans = pool.submit(meter, plan, pids)
        files = ["--network", net.dir / "network.toml", "--catalog", folder / "catalog"]
        fetches = visit([*files], plan, share)
        save(
            Path(output),
            role="all",
            fetches=fetches,
            victims=victims.result(),
            spans=spans.result(),
        )


def raid_fleet(machine: fleet.Machine, plan: Plan) -> list[Json]:
    return [
        victim(machine.home(server), at, is_frozen)
        for at in plan.raid_times()
        for server, is_frozen in fleet.raid_once(machine, at, DOWN_S).items()
    ]


def on_fleet(args: argparse.Namespace) -> None:
    machine = fleet.Machine.of(args)
    folder = machine.folder

    def pids() -> dict[int, str]:
        houses = {fleet.pid_of(machine.home(it)): it.house for it in machine.servers()}
        return {pid: house for pid, house in houses.items() if pid}

    with machine.swapping(), ThreadPoolExecutor() as pool:
        if machine.place == 0:
            if not (folder / "offered/catalog").exists():
                publish_catalog(folder, folder / "published")
                machine.offer("catalog", (folder / "published").read_text())
            machine.offer(f"{args.name}.start", str(int(time.time()) + LEAD_S))
        start = int(machine.take(0, f"{args.name}.start").read_text())
        plan = Plan(start, args.seconds)
        catalog = machine.take(0, "catalog")
        victims = pool.submit(raid_fleet, machine, plan)
        spans = pool.submit(meter, plan, pids)
        fetches = []
        if machine.role() == "client":
            client_machines = len(machine.hosts) - 1 - machine.fleet[-1].place
            files = ["--network", folder / "network.toml", "--catalog", catalog]
            fetches = visit([*files], plan, args.share / client_machines)
        save(
            args.output / f"{args.name}-{machine.place}.json.gz",
            role=machine.role(),
            fetches=fetches,
            victims=victims.result(),
            spans=spans.result(),
        )


def main() -> None:
    if sys.argv[1:2] == ["far"]:
        return far(Path(sys.argv[2]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--share", type=float, default=1, help="times the usual number of visitors"
    )
    parser.add_argument("--seconds", type=int, default=ASKING_S, help="of a stay")
    places = parser.add_subparsers(required=True)
    one = places.add_parser("here")
    one.set_defaults(run=here)
    one.add_argument("--servers", type=int, default=60)
    one.add_argument("--path", default="", help="more flags for `wide_area`")
    one.add_argument("--output", type=Path, default=Path("target/waits.json.gz"))
    many = places.add_parser("fleet")
    many.set_defaults(run=on_fleet)
    fleet.Machine.add_options(many)
    many.add_argument("--name", default="waits", help="a new one for each run")
    many.add_argument("--output", type=Path, required=True, help="a folder")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
