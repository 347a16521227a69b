"""Our side of the comparison with Tor and Tahoe-LAFS, and the large transfers. Prints JSON lines.

Times are of the whole command. The bytes are checked afterwards. With `--gigabyte` it only
publishes 1 GB on `newsroom`, which needs 30 GB in TMPDIR. With `--visitors` it times only
clients on a visit.
"""

from __future__ import annotations

import hashlib
import json
import os
import random
import signal
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from testnet import Client, Document, Network, in_parallel, network, run

SERVERS, RUNS = 60, 5
HOUSES = ("guard", "middle", "courier")
SETTLE_SECONDS = 8
ARCHIVE_RATE = 96 << 20


def report(name: str, values: list[float]) -> None:
    print(json.dumps({name: [round(it, 2) for it in sorted(values)]}), flush=True)


def timed_fetch(client: Client, document: Document) -> float:
    path = client.home.parent / "fetched"
    start = time.monotonic()
    run("fetch", "--home", client.home, "--output", path, stdin=document.key)
    seconds = time.monotonic() - start
    if hashlib.sha256(path.read_bytes()).hexdigest() != document.sha256:
        raise SystemExit("a fetch returned wrong bytes")
    path.unlink()
    return seconds


def timed_publish(client: Client, size: int) -> tuple[float, Document]:
    path, data = client.home.parent / "published", os.urandom(size)
    path.write_bytes(data)
    start = time.monotonic()
    key = run("publish", "--home", client.home, "--yes", path).strip()
    seconds = time.monotonic() - start
    path.unlink()
    return seconds, Document(key, size, hashlib.sha256(data).hexdigest())


def seed(net: Network, stripes: int) -> None:
    """Stores enough that a publish need not repeat a randomizer, as on a real network."""
    files = ["--network", net.dir / "network.toml", "--pass", net.dir / "publish.pass"]
    command = ["steward", "seed", *files, "--count", stripes // 8]
    in_parallel(lambda _: run(*command), range(8))


def round_trips(net: Network, lane: str, size: int, runs: int) -> Document:
    """Publishes after a rest, and fetches each file back on the same lane."""
    client, publishes, fetches = net.client(lane, "--steady"), [], []
    for _ in range(runs):
        time.sleep(SETTLE_SECONDS)
        seconds, document = timed_publish(client, size)
        publishes.append(seconds)
        fetches.append(timed_fetch(client, document))
    run("client", "stop", "--home", client.home)
    report(f"publish_{size}_bytes_{lane}_s", publishes)
    report(f"fetch_{size}_bytes_{lane}_s", fetches)
    return document


def gigabyte() -> None:
    with network(SERVERS, "--capacity", "931MiB", "--grace", "5m") as net:
        seed(net, 4096)
        round_trips(net, "newsroom", 10**9, runs=1)


@contextmanager
def frozen(net: Network, victims: list[int], after: float = 0) -> Iterator[None]:
    pids = [int((net.server_dir(it) / "pid").read_text()) for it in victims]

    def send(number: signal.Signals) -> None:
        for pid in pids:
            os.kill(pid, number)

    timer = threading.Timer(after, send, [signal.SIGSTOP])
    timer.start()
    if after == 0:
        timer.join()
    try:
        yield
    finally:
        timer.join()
        send(signal.SIGCONT)
        time.sleep(SETTLE_SECONDS)


def busiest(net: Network, house: int) -> int:
    """The relay of a house that sends the most for the only client."""
    members = range(house, net.size, len(HOUSES))
    before = {it: net.usage(it).sent for it in members}
    time.sleep(1)
    return max(members, key=lambda it: net.usage(it).sent - before[it])


def with_relay_frozen(
    net: Network, client: Client, document: Document, after: float
) -> None:
    for house, name in enumerate(HOUSES):
        times = []
        for _ in range(3):
            with frozen(net, [busiest(net, house)], after):
                times.append(timed_fetch(client, document))
        report(f"fetch_{document.size}_bytes_{name}_frozen_s", times)


def cpu_per_gb(net: Network, name: str, carry: Callable[[], object], size: int) -> None:
    costs: dict[str, list[float]] = {house: [] for house in HOUSES}
    for _ in range(RUNS):
        before = [net.usage(it).cpu_s for it in range(net.size)]
        carry()
        used = [net.usage(it).cpu_s - cpu for it, cpu in enumerate(before)]
        for first, house in enumerate(HOUSES):
            costs[house].append(sum(used[first :: len(HOUSES)]) / size * 1e9)
    for house, values in costs.items():
        report(f"{house}_cpu_s_per_gb_{name}", values)


def idle_memory(net: Network, name: str) -> None:
    time.sleep(3 * SETTLE_SECONDS)
    sizes = [net.usage(it).memory / 1e6 for it in range(net.size)]
    report(name, [min(sizes), statistics.median(sizes), max(sizes)])


def visitors() -> None:
    @contextmanager
    def visit() -> Iterator[Client]:
        with net.reader("--no-steady") as client:
            time.sleep(SETTLE_SECONDS)
            yield client

    def past_frozen(document: Document, house: int, after: float) -> float:
        with visit() as client, frozen(net, [busiest(net, house)], after):
            return timed_fetch(client, document)

    with network(SERVERS, "--capacity", "117MiB", "--grace", "5m") as net:
        seed(net, 400)
        net.fill([10**4, 10**6, 10**8])
        memo, filing, film = net.documents
        with visit() as client:
            report("visit_10kb_s", [timed_fetch(client, memo) for _ in range(RUNS)])
            report("visit_1mb_s", [timed_fetch(client, filing) for _ in range(RUNS)])
        with visit() as client:
            report("visit_100mb_s", [timed_fetch(client, film)])
        report("visit_100mb_middle_frozen_s", [past_frozen(film, 1, after=5)])
        for house, name in enumerate(HOUSES):
            times = [past_frozen(memo, house, after=0) for _ in range(3)]
            report(f"visit_10kb_{name}_frozen_s", times)


def main() -> None:
    with network(SERVERS, "--capacity", "233MiB", "--grace", "5m") as net:
        idle_memory(net, "idle_memory_mb")
        seed(net, 400)
        round_trips(net, "newsroom", 10**8, runs=1)
        filing = round_trips(net, "desk", 10**6, runs=3)
        client = net.client("archive")
        memo, film, large = map(client.publish, (10**4, 10**8, 3 * 10**8))
        time.sleep(SETTLE_SECONDS)
        report("fetch_100mb_s", [timed_fetch(client, film) for _ in range(RUNS)])
        report("fetch_300mb_s", [timed_fetch(client, large) for _ in range(RUNS)])
        # A relay does the same work for cover as for data, so an idle lane times relaying alone.
        cpu_per_gb(net, "relaying", lambda: time.sleep(3), 3 * ARCHIVE_RATE)
        cpu_per_gb(net, "with_storage", lambda: timed_fetch(client, large), large.size)
        with_relay_frozen(net, client, film, after=0.3)
        times = []
        for _ in range(RUNS):
            with frozen(net, random.sample(range(net.size), net.size // 10)):
                times.append(timed_fetch(client, large))
        report("fetch_300mb_tenth_frozen_s", times)
        run("client", "stop", "--home", client.home)
        client = net.client("reader", "--steady")
        time.sleep(SETTLE_SECONDS)
        report("fetch_10kb_s", [timed_fetch(client, memo) for _ in range(RUNS)])
        report("fetch_1mb_s", [timed_fetch(client, filing)])
        with_relay_frozen(net, client, memo, after=0)
        run("client", "stop", "--home", client.home)
        idle_memory(net, "idle_memory_after_work_mb")


if __name__ == "__main__":
    {"": main, "--gigabyte": gigabyte, "--visitors": visitors}[" ".join(sys.argv[1:])]()
