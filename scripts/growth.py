"""What admission, a server's start and a raid cost as the fleet grows. All of it runs on one machine.

`admit` founds a network and has running servers apply, a batch at a time. One steward approves
each batch, and the others second it. `start` restarts a whole test network, and later a few of its
holders. `raid` kills a tenth, and brings them back wiped. Set LANTERNSHELF to measure another
version. 3,000 servers need 32 cores and 64 GB.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import mean

import fleet
from testnet import CommandError, Network, T, Usage, network, run, steward_status

BATCHES = 6
CAPACITY, GRACE = "4MiB", "5m"
FIRST_PORT = 20_000
RESTARTED = 12
POLL_SECONDS = 3
# A test network has 16 stripes. More are added, so that a holder has as much in any fleet.
SERVERS_FOR_A_STRIPE, FIRST_STRIPES = 10, 16


def at_once(job: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        list(pool.map(job, items))


def pid_of(folder: Path) -> int:
    pid = fleet.pid_of(folder)
    assert pid, f"{folder} has ended: {folder.with_suffix('.errors').read_text()}"
    return pid


@contextmanager
def unadmitted(
    folder: Path, count: int
) -> Iterator[tuple[list[Path], list[Path], str]]:
    """Three stewards, servers that run and have not applied, and the first steward's id."""
    stewards = [folder / f"steward{it}" for it in range(fleet.STEWARDS)]
    servers = [folder / f"server{it}" for it in range(count)]
    host, first = f"127.{random.randrange(2, 255)}", folder / "first.toml"

    # Python would poll each dropped one at every later command.
    children: list[object] = []

    def address(place: int) -> str:
        return f"{host}.{place // 250}.{place % 250 + 1}:{FIRST_PORT + place}"

    def create(place: int) -> None:
        home = servers[place]
        disk = ["--capacity", CAPACITY] if place % 3 else []
        terms = ["--network", first, "--address", address(place), *disk]
        run("server", "init", "--dir", home, *terms)
        with (home / "server.toml").open("a") as settings:
            settings.write("paced_threads = 1\nwork_threads = 1\n")
        children.append(fleet.start("server", home))

    try:
        cards = [
            run("steward", "init", "--dir", it, "--address", address(place)).strip()
            for place, it in enumerate(stewards, count)
        ]
        terms = ["--private", "--grace", GRACE, "--usual-capacity", CAPACITY]
        for it in stewards:
            run("steward", "found", "--dir", it, *terms, *cards)
            fleet.start("steward", it)
        first.write_text((stewards[0] / "network.toml").read_text())
        at_once(create, range(count))
        print(f"{count} servers run, and have not applied")
        time.sleep(2)
        yield stewards, servers, cards[0].split("@")[0]
    finally:
        for it in stewards + servers:
            fleet.send(it, signal.SIGKILL)
        time.sleep(1)


def present(steward: Path) -> int:
    status = json.loads(steward_status(steward, "--all", "--json"))
    return sum(it["standing"] == "present" for it in status["servers"])


def apply(server: Path) -> None:
    run("server", "apply", "--dir", server, "--operator", server.name)


def decide(stewards: list[Path], leader: str, admitted: int, deadline: float) -> None:
    """Returns once every steward's roster has so many servers present, or at the deadline."""
    first, *others = stewards
    queue = json.loads(run("steward", "queue", "--dir", first, "--json"))
    numbers = [it["number"] for it in queue if not it["is_in_force"]]
    run("steward", "approve", "--dir", first, *numbers)
    while time.monotonic() < deadline:
        # The others may not have heard of the approval yet.
        with suppress(CommandError):
            for it in others:
                run("steward", "second", "--dir", it, "--yes", leader)
            if all(present(it) == admitted for it in stewards):
                return
        time.sleep(0.5)


def disk_bytes(pid: int) -> int:
    words = Path(f"/proc/{pid}/io").read_text().split()
    return int(words[words.index("write_bytes:") + 1])


def admit(count: int, seconds: float) -> None:
    with (
        tempfile.TemporaryDirectory(prefix="shelf") as folder,
        unadmitted(Path(folder), count) as (stewards, servers, leader),
    ):
        began, times, size = time.monotonic(), [], -(-count // BATCHES)
        for at in range(0, count, size):
            batch, start = servers[at : at + size], time.monotonic()
            at_once(apply, batch)
            applied = time.monotonic()
            decide(stewards, leader, at + len(batch), began + seconds)
            times.append(f"{applied - start:.1f}+{time.monotonic() - applied:.1f}")
            if time.monotonic() > began + seconds:
                break
        took = time.monotonic() - began
        print(f"admit {count}: {present(stewards[0])} present after {took:.1f} s")
        print(f"  each {size}, applying+deciding: {' '.join(times)} s")
        for pid in map(pid_of, stewards):
            used, disk = Usage.of(pid), disk_bytes(pid)
            wrote = f"{used.sent / 1e6:.1f} MB, {disk / 1e6:.1f} MB to disk"
            print(f"  a steward: {used.cpu_s:.1f} s of CPU, wrote {wrote}")
        cpu = mean(cpu_s(pid_of(it)) for it in servers)
        exported = Path(folder) / "network.toml"
        run("steward", "export", "--dir", stewards[0], "--output", exported)
        print(f"  a server: {cpu * 1000:.0f} ms of CPU; load {os.getloadavg()[0]:.0f}")
        print(f"  network.toml: {exported.stat().st_size / 1e3:.0f} KB")


def pid_in(net: Network, index: int) -> int:
    return int((net.server_dir(index) / "pid").read_text())


def cpu_s(pid: int) -> float:
    """Finer than `Usage`, whose clock ticks are as long as a whole start."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((it / "schedstat").read_text().split()[0]) for it in threads) / 1e9


def watch(
    net: Network, holders: list[int], seconds: float
) -> tuple[list[float], list[int]]:
    """Each holder's CPU time since its start, once `seconds` have passed, and its most sockets."""
    pids = [pid_in(net, it) for it in holders]

    def descriptors() -> list[int]:
        return [len(os.listdir(f"/proc/{it}/fd")) for it in pids]

    deadline, peaks = time.monotonic() + seconds, descriptors()
    while (left := deadline - time.monotonic()) > 0:
        time.sleep(min(left, POLL_SECONDS))
        peaks = list(map(max, peaks, descriptors()))
    cpu = [cpu_s(it) for it in pids]
    # Asking what each descriptor is would load the machine, and all holders have the same files.
    files = sum(not it.is_socket() for it in Path(f"/proc/{pids[0]}/fd").iterdir())
    return cpu, [it - files for it in peaks]


def summary(cpu: list[float], sockets: list[int]) -> str:
    return (
        f"CPU {mean(cpu) * 1000:.0f} ms (most {max(cpu) * 1000:.0f}), "
        f"sockets {mean(sockets):.0f} (most {max(sockets)}), load {os.getloadavg()[0]:.0f}"
    )


def start(count: int, seconds: float) -> None:
    holders = [it for it in range(count) if it % 3]
    with network(count, "--capacity", CAPACITY, "--grace", GRACE) as net:
        began = time.monotonic()
        net.restart_all()
        print(f"start {count}: down and up in {time.monotonic() - began:.0f} s")
        cpu, sockets = watch(net, holders, seconds)
        print(f"  all start: {summary(cpu, sockets)}")
        logs = [(net.server_dir(it) / "server.log").read_text() for it in holders]
        print(f"  {sum('blocks are missing' in it for it in logs)} told all of a loss")
        few = holders[:RESTARTED]
        net.fault("kill", few)
        net.fault("restart", few)
        others = [pid_in(net, it) for it in holders[RESTARTED:]]
        before, began = mean(map(cpu_s, others)), time.monotonic()
        print(f"  {len(few)} restart: {summary(*watch(net, few, seconds))}")
        used = mean(map(cpu_s, others)) - before
        rate = used * 1000 / (time.monotonic() - began)
        calls = net.totals(few)
        print(f"  the others meanwhile: {rate:.2f} ms of CPU a second")
        print(
            f"  each of the {len(few)} made {calls['repair_calls'] / len(few):.0f} calls for repair"
        )


def raid(count: int, seconds: float) -> None:
    victims = random.sample(range(count), count // 10)
    with network(count, "--capacity", CAPACITY, "--grace", "20s") as net:
        files = ["--network", net.dir / "network.toml"]
        files += ["--pass", net.dir / "publish.pass"]
        stripes = count // SERVERS_FOR_A_STRIPE - FIRST_STRIPES
        run("steward", "seed", "--count", stripes, *files)
        others = [pid_in(net, it) for it in range(count) if it not in victims]

        def rate_ms() -> float:
            before, began = mean(map(cpu_s, others)), time.monotonic()
            time.sleep(seconds)
            used = mean(map(cpu_s, others)) - before
            return used * 1000 / (time.monotonic() - began)

        time.sleep(seconds)
        idle = rate_ms()
        net.fault("kill", victims)
        lost = rate_ms()
        net.fault("wipe", victims)
        net.fault("restart", victims)
        wiped = rate_ms()
        print(
            f"raid {count}: a server's ms of CPU a second: idle {idle:.2f}, "
            f"a tenth killed {lost:.2f}, back wiped {wiped:.2f}; "
            f"load {os.getloadavg()[0]:.0f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(required=True)
    for verb, seconds, meaning in (
        (admit, 600, "give up after this long"),
        (start, 120, "how long to watch after each start"),
        (raid, 60, "how long to watch each phase"),
    ):
        options = verbs.add_parser(verb.__name__)
        options.add_argument("servers", type=int, nargs="+")
        options.add_argument("--seconds", type=float, default=seconds, help=meaning)
        options.set_defaults(verb=verb)
    args = parser.parse_args()
    for count in args.servers:
        args.verb(count, args.seconds)


if __name__ == "__main__":
    main()
