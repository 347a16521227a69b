"""The large run, on a network from `fleet.py up`. Run the same command on every machine.

Readers join and follow feeds, and reporters publish and post. After a calm, everyone asks for one
new file. In the middle of that rush a tenth of the servers fail for good, and repair runs. With
`--wave`, waves of visitors come instead, and the readers only go on with their ordinary fetches. Each
machine writes one file to `--output`, and `scale_report.py` adds them up.
"""

from __future__ import annotations

import argparse
import gzip
import json
import math
import os
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from fleet import METRICS_PORT, Machine, Server, fail, fail_tenth, pid_of
from testnet import PROGRAM, Usage, run

METER_SECONDS = 10
# From the end of the catalog's publishing until the first readers start.
LEAD_SECONDS = 10
# File bytes a second. Stories that are fetched ahead get half.
RATES = {"pocket": 4 << 10, "reader": 32 << 10, "desk": 512 << 10}
VISITORS = ("visit", "rush", "whole", "old-rush", "old-whole")

Json = dict[str, Any]


@dataclass(frozen=True)
class Schedule:
    """Unix times, in order."""

    join: int
    calm: int
    rush: int
    raid: int
    rush_end: int
    end: int


def agree(machine: Machine, args: argparse.Namespace) -> Schedule:
    """The first machine publishes the files and sets the times, and the others take both."""
    name = f"{args.name}.catalog"
    if machine.place == 0:
        draft = machine.folder / "catalog"
        options = ["--files", args.files, "--headline-size", args.headline]
        run("bench", "catalog", *entrance(machine), *options, "--output", draft)
        machine.offer(name, draft.read_text())
        join = int(time.time()) + LEAD_SECONDS
        rush = join + args.join + args.calm
        raid, rush_end = rush + args.rush // 2, rush + args.rush
        plan = Schedule(
            join, join + args.join, rush, raid, rush_end, rush_end + args.after
        )
        machine.offer(f"{args.name}.times", json.dumps(asdict(plan)))
    times = json.loads(machine.take(0, f"{args.name}.times").read_text())
    machine.take(0, name)
    return Schedule(**times)


def entrance(machine: Machine) -> list[object]:
    folder = machine.folder
    return ["--network", folder / "network.toml", "--pass", folder / "publish.pass"]


def commands(
    machine: Machine, args: argparse.Namespace, times: Schedule
) -> list[list[object]]:
    """The parts of `lanternshelf bench` that this machine runs."""
    catalog = ["--catalog", machine.folder / f"{args.name}.catalog"]
    if machine.role() == "steward":
        span = ["--from", times.calm, "--until", times.rush_end]
        count = ["--count", args.reporters]
        return [["reporters", *entrance(machine), *catalog, *count, *span]]
    network = ["--network", machine.folder / "network.toml", *catalog]
    readers = [
        *("readers", *network),
        *("--clients", args.clients, "--follows", args.follows, "--rest", args.rest),
        *("--join", times.join, times.calm, "--end", times.end),
    ]
    if machine.role() != "client":
        return []
    if not args.wave:
        rush = ["--rush", times.rush, times.rush_end]
        return [
            [*readers, "--fetch", times.calm, times.rush_end, *rush]
        ] * args.processes
    old = ["--old-network", machine.folder / "old.toml"]
    visitors = ["visitors", *network, *old, "--end", times.end]
    machines = len(machine.hosts) - 1 - machine.fleet[-1].place
    for start, end, rate, *rest in waves(args, times):
        share = rate / machines / args.processes
        visitors += ["--wave", ",".join(map(str, [start, end, share, *rest]))]
    return [[*readers, "--fetch", times.calm, times.end], visitors] * args.processes


def waves(args: argparse.Namespace, times: Schedule) -> list[list[Any]]:
    """Each `--wave`, with Unix times."""
    return [
        [times.calm + float(start), times.calm + float(end), float(rate), *rest]
        for start, end, rate, *rest in (it.split(",") for it in args.wave)
    ]


def strike(machine: Machine, at: int, numbers: list[int]) -> dict[Server, bool]:
    chosen = [machine.fleet[it] for it in numbers]
    return fail(machine, at, chosen) if chosen else fail_tenth(machine, at, True)


def machine_counters(port: str) -> Json:
    """The whole machine's, so that the system's work and the test network's show too."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    hertz, idle, stolen = os.sysconf("SC_CLK_TCK"), ticks[3] + ticks[4], ticks[7]
    names, values = (
        it.split()
        for it in Path("/proc/net/snmp").read_text().splitlines()
        if "Tcp" in it
    )
    tcp = dict(zip(names, values, strict=True))
    return {
        "cpu_s": (sum(ticks) - idle - stolen) / hertz,
        "stolen_s": stolen / hertz,
        "port_bytes": sum(
            int(it.read_text())
            for it in Path("/sys/class/net").glob(f"{port}/statistics/tx_bytes")
        ),
        "segments_sent": int(tcp["OutSegs"]),
        "segments_resent": int(tcp["RetransSegs"]),
    }


def server_counters(server: Server) -> Json:
    url = f"http://127.0.0.1:{METRICS_PORT + server.number}/metrics"
    with urllib.request.urlopen(url, timeout=2) as reply:
        lines = reply.read().decode().splitlines()
    pairs = (it.rpartition(" ") for it in lines if it.startswith("lanternshelf_"))
    return {
        name.removeprefix("lanternshelf_").removesuffix("_total"): float(value)
        for name, _, value in pairs
        if "_bucket" not in name and float(value)
    }


def meter(
    machine: Machine, parts: list[int], times: Schedule, port: str
) -> dict[str, list[Json]]:
    """Readings of the machine and of each process on it, on one grid for all machines."""
    servers = {f"{it.house} {it.number}": it for it in machine.servers()}
    pids = {name: pid_of(machine.home(it)) for name, it in servers.items()}
    pids |= {f"steward {it.name}": pid_of(it) for it in machine.stewards()}
    part = "readers" if machine.role() == "client" else "reporters"
    pids |= {f"{part} {it}": it for it in parts}
    readings = defaultdict(list)
    for at in range(times.join, times.end, METER_SECONDS):
        time.sleep(max(0, at - time.time()))
        readings["machine"].append(
            {"at": at, "time": time.time(), **machine_counters(port)}
        )
        for name, pid in pids.items():
            # A process that has failed or ended gives no more readings.
            with suppress(OSError):
                usage = {"at": at, "time": time.time(), **asdict(Usage.of(pid or 0))}
                more = server_counters(servers[name]) if name in servers else {}
                readings[name].append(usage | more)
    return readings


def condense(logs: list[Path]) -> Json:
    """Shrinks the parts' lines, so that those of a million fetches are easy to move."""
    waits: defaultdict[str, list[tuple[int, int, int]]] = defaultdict(list)
    failures: defaultdict[str, list[tuple[int, int, str]]] = defaultdict(list)
    followers: Counter[int] = Counter()
    censuses, posts, visitors = defaultdict(list), [], []
    for log in logs:
        for line in map(json.loads, log.read_text().splitlines()):
            if "follows" in line:
                followers.update(line["follows"])
            elif "edition" in line:
                posts.append(line)
            elif "came" in line:
                visitors.append(line)
            elif "online" in line:
                censuses[log.stem].append(line)
            elif line["failure"]:
                span = int(line["start"]), int(line["end"])
                failures[kind_of(line)].append((*span, line["failure"]))
            else:
                waits[kind_of(line)].append(wait_of(line))
    return {
        "waits": {kind: sorted(it) for kind, it in waits.items()},
        "failures": failures,
        "followers": followers,
        "posts": posts,
        "visitors": visitors,
        "censuses": censuses,
    }


def kind_of(line: Json) -> str:
    return f"{line['activity']} {line['lane']}"


def wait_of(line: Json) -> tuple[int, int, int]:
    """The second in which it began, its whole seconds, and its added wait in hundredths.
    A visitor's rate changes, so all of its wait counts."""
    rate = RATES[line["lane"]] / (2 if line["activity"] == "story" else 1)
    rate = math.inf if line["activity"] in VISITORS else rate
    plain = line["end"] - line["start"]
    return int(line["start"]), int(plain), round((plain - line["size"] / rate) * 100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Machine.add_options(parser)
    parser.add_argument("--output", type=Path, required=True, help="a folder")
    parser.add_argument("--name", default="run", help="a new one for each run")
    parser.add_argument("--processes", type=int, default=4, help="on a client machine")
    parser.add_argument("--clients", default="pocket=900,reader=100", help="in each")
    parser.add_argument("--follows", type=int, default=10)
    parser.add_argument("--reporters", type=int, default=20)
    parser.add_argument("--files", type=int, default=100)
    parser.add_argument("--headline", default="1MB")
    parser.add_argument(
        "--wave",
        action="append",
        default=[],
        metavar="FROM,UNTIL,RATE,STAY[,N]",
        help="as for `bench visitors`, but in seconds from the calm and for all machines together",
    )
    parser.add_argument("--port", default="e*", help="the interface whose bytes count")
    parser.add_argument(
        "--victims",
        type=int,
        nargs="+",
        default=[],
        help="the servers that fail, of which every other is frozen; by default a tenth of each house",
    )
    parser.add_argument("--no-raid", action="store_true")
    # 2 million readers make 50,000 fetches an hour, so each rests 40 hours.
    seconds = {"rest": 144_000, "join": 120, "calm": 90, "rush": 600, "after": 280}
    for name, default in seconds.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="seconds")
    args = parser.parse_args()
    machine = Machine.of(args)
    with machine.swapping(), ThreadPoolExecutor() as pool:
        times = agree(machine, args)
        print(times, flush=True)
        logs, parts = [], []
        for number, words in enumerate(commands(machine, args, times)):
            logs.append(machine.folder / f"{args.name}-{number}.jsonl")
            with logs[-1].open("w") as log:
                command = [PROGRAM, "bench", *map(str, words)]
                parts.append(subprocess.Popen(command, stdout=log))
        raid = (
            None
            if args.no_raid
            else pool.submit(strike, machine, times.raid, args.victims)
        )
        readings = meter(machine, [it.pid for it in parts], times, args.port)
        victims = raid.result() if raid else {}
        exits = [it.wait() for it in parts]
    standing = [it for it in machine.servers() if it not in victims]
    holders = [machine.home(it) for it in standing if it.house != "guard"]
    result = {
        "role": machine.role(),
        "cores": os.cpu_count(),
        "times": asdict(times),
        "waves": waves(args, times),
        "readings": readings,
        "crashes": sum(it != 0 for it in exits)
        + sum(pid_of(machine.home(it)) is None for it in standing),
        "copies": Counter(run("bench", "copies", *holders).splitlines()),
        **condense(logs),
    }
    path = args.output / f"{args.name}-{machine.place}.json.gz"
    path.write_bytes(gzip.compress(json.dumps(result).encode()))


if __name__ == "__main__":
    main()
