#!/usr/bin/env python3
"""Damages a network of real processes, and measures its repair.

Prints each figure with "ok" or "MISS", and exits with 1 after any miss. The network lives under
TMPDIR. Needs `cargo build --release --bins --example evidence`. LANTERNSHELF and EVIDENCE name
other builds. It needs Python 3.11.

  capped-even, capped-holders, capped-house, capped-wipe
        6 of 60 servers are lost at random, among holders or in one house, or one is wiped. A holder
        may move its own data in 2 hours. Each takes half an hour and 4 GB in TMPDIR.
  visited
        3 of 30 servers are lost, all holders, while visitors keep fetching. Disks and ports are in
        the full fleet's proportion, in a fifth of the time. It takes 15 minutes and 11 GB in TMPDIR.
  storm, thrice
        A tenth is lost while 1,000 readers fetch, or three times in a row.
  disks, refill
        Empty, old, rotted and read-only disks; one wiped server with no cap.
  full
        Three times the capacity is offered, and then a tenth is lost.
  outage
        30% and 50% are down, and return.
  scale-100, scale-300, scale-1000
        One server's calls at rest and after a loss.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from history import evidence
from history.timeline import COLUMNS, holders_in
from testnet import (
    BLOCK_BYTES,
    PROGRAM,
    CommandError,
    Load,
    Network,
    continued,
    in_parallel,
    load,
    network,
    run,
)

MB = 1_000_000
# 11 million blocks, with a quarter of 1 Gbit/s.
SECONDS_FOR_ONE_DISK = 11_500
# 400 GB, with all of 1 Gbit/s.
PORT_SECONDS_FOR_ONE_DISK = 3_200
P4_SECONDS = 30 * 60
GRACE_SECONDS = 20
PROMPT_SECONDS = 15
LOSSES = ("even", "holders", "house", "wipe")

misses: list[str] = []


def report(figure: str, *, ok: bool) -> None:
    print(f"{'ok  ' if ok else 'MISS'} {figure}", flush=True)
    if not ok:
        misses.append(figure)


def report_load(record: Load, *, may_be_full: bool = False) -> None:
    published = all(
        it == "saved" or (may_be_full and "full" in it) for it in record.publishes
    )
    ok = set(record.fetches) <= {"exact"} and published
    report(f"meanwhile: {record}", ok=ok and record.slowest_fetch_s < 60)


def report_all_read(net: Network) -> None:
    outcomes = net.client("archive").fetch_all(net.documents)
    report(
        f"every saved file afterwards: {dict(outcomes)}", ok=set(outcomes) == {"exact"}
    )


def report_healing(
    net: Network, what: str, since: float, limit: float, poll: float = 1
) -> None:
    seconds = net.seconds_to_heal(since, limit + 120, poll)
    report(
        f"{what}: 3 copies of every block after {seconds} s (limit {limit})",
        ok=seconds <= limit,
    )


def tenth(net: Network) -> list[int]:
    return random.sample(net.running(), round(len(net.running()) / 10))


def holders(net: Network) -> list[int]:
    """Servers 0, 3, 6 and so on are guards."""
    return [index for index in net.running() if index % 3]


def capped(loss: str) -> None:
    """Loses servers with repair slowed to the pace of the full fleet."""
    # Only the 40 holders have a disk, and a cap.
    with network(60, "--grace", "5m") as net:
        net.fill([2 * MB] * 200)
        copies_each = net.census()["copies"] / len(holders(net))
        rate = int(copies_each * BLOCK_BYTES / SECONDS_FOR_ONE_DISK)
        net.restart_all("--repair-rate", rate)
        victims = {
            "even": tenth(net),
            "holders": random.sample(holders(net), 6),
            "house": random.sample(range(random.choice([1, 2]), net.size, 3), 6),
            "wipe": [random.choice(holders(net))],
        }[loss]
        # A publish restores its randomizers outside the cap, so there are few.
        with load(net, None, readers=0) if loss == "even" else load(net, 60) as record:
            time.sleep(30)
            lost, start = net.totals(victims)["holder_blocks"], time.monotonic()
            net.fault("kill", victims)
            if loss == "wipe":
                net.fault("wipe", victims)
                net.fault("restart", victims)
            print(
                f"servers {victims} lost {lost} copies; the cap is {rate} bytes/s",
                flush=True,
            )
            report_healing(net, loss, start, P4_SECONDS, poll=10)
        each, totals = net.metrics(), net.totals()
        # The allowance starts with two blocks in hand.
        allowed = round((time.monotonic() - start) * rate / BLOCK_BYTES) + 2
        most = max(
            it[f"repair_blocks_{way}"] for it in each for way in ("sent", "received")
        )
        report(
            f"the busiest server moved {most} blocks of {allowed} allowed",
            ok=most <= allowed,
        )
        print(
            f"written {totals['holder_repaired_blocks']}, of them by write-back at most "
            f"{totals['courier_write_backs']}; stripes decoded {totals['repair_stripes_decoded']}"
        )
        report_load(record)
        report_all_read(net)


@contextmanager
def filled(servers: int, sizes: list[int], *options: object) -> Iterator[Network]:
    """A network that keeps to its narrow ports only once it has these files."""
    with tempfile.TemporaryDirectory(prefix="shelf") as name:
        folder = Path(name)
        # It is founded, but has no room for the fast lane that seeds it.
        with suppress(CommandError):
            run(
                "testnet", "up", "--dir", folder / "net", "--servers", servers, *options
            )
        texts = {it: it.read_text() for it in folder.glob("net/servers/*/server.toml")}
        for path, text in texts.items():
            path.write_text(re.sub(r"(?m)^bandwidth = .*", "", text))
        with continued(folder) as net:
            net.fill(sizes)
            for path, text in texts.items():
                path.write_text(text)
            net.fault("kill", range(servers))
            net.fault("restart", range(servers))
            yield net


def visited() -> None:
    """Loses a tenth of the servers, all holders, while visits want every port."""
    scale, port, visitors, stay = 5, 400_000, 15, 100
    options = ["--bandwidth", port, "--capacity", "582MB", "--grace", "60s"]
    fetches: list[tuple[float, float, str]] = []
    stop = threading.Event()

    def visit(turn: int) -> None:
        stop.wait(turn * stay / visitors)
        while not stop.is_set():
            with net.reader() as client:
                end = time.monotonic() + stay
                while not stop.wait(2) and (began := time.monotonic()) < end:
                    outcome = client.fetch(random.choice(net.documents[-60:]))
                    fetches.append((began, time.monotonic() - began, outcome))

    def report_visits(when: str, since: float) -> None:
        waits = [wait for began, wait, _ in fetches if began >= since]
        outcomes = Counter(outcome for began, _, outcome in fetches if began >= since)
        report(
            f"{when}: {dict(outcomes)}; 300 KB took a median of "
            f"{statistics.median(waits):.1f} s, and at most {max(waits):.1f}",
            ok=set(outcomes) == {"exact"} and max(waits) < 60,
        )

    # Two thirds are holders, and a byte of a file takes 4.5 on disk.
    data = 20 * port * PORT_SECONDS_FOR_ONE_DISK / scale / 4.5
    sizes = [20 * MB] * round(data / 20.7 / MB) + [300_000] * 60
    with filled(30, sizes, *options) as net, ThreadPoolExecutor(visitors) as pool:
        each = net.census()["copies"] * BLOCK_BYTES / len(holders(net))
        print(f"a port moves its disk in {scale} times {each / port:.0f} s", flush=True)
        running = [pool.submit(visit, turn) for turn in range(visitors)]
        try:
            time.sleep(stay + 40)
            start = time.monotonic()
            report_visits("before", start - 40)
            net.fault("kill", random.sample(holders(net), 3))
            report_healing(net, "3 holders lost", start, P4_SECONDS / scale, poll=5)
        finally:
            stop.set()
        for job in running:
            job.result()
        report_visits("during repair", start + 300 / scale)


def storm() -> None:
    """Loses a tenth of the servers over ten minutes, while 1,000 readers fetch."""
    with network(60, "--grace", "60s") as net, load(net, 15, readers=0) as record:
        options = [
            "--mode=steady",
            "--clients=1000",
            "--files=400",
            "--duration=690s",
            "--json",
        ]
        command = [PROGRAM, "bench", "--dir", str(net.dir), *options]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as bench:
            net.cleanup.callback(bench.kill)
            if not any(line.startswith("measuring") for line in bench.stderr or ()):
                raise CommandError("the benchmark did not start")
            before, gone, start = net.totals(), Counter[str](), time.monotonic()
            victims = tenth(net)
            for turn, victim in enumerate(victims):
                time.sleep(
                    max(0, start + turn * 600 / (len(victims) - 1) - time.monotonic())
                )
                gone += net.totals([victim])
                net.fault("pause" if turn % 2 else "kill", [victim])
            time.sleep(75)
            # The census would count a frozen server's disk.
            net.fault("kill", victims[1::2])
            report_healing(net, "since the first loss", start, P4_SECONDS)
            readers = json.loads(bench.communicate()[0])
        totals, lost = net.totals() + gone - before, gone["holder_blocks"]
        written = totals["holder_repaired_blocks"]
        report(
            f"{written} blocks written for {lost} copies lost: {written / lost:.3f} times; "
            f"{totals['repair_blocks_sent']} sent by repair, "
            f"{totals['courier_write_backs']} by write-back",
            ok=written <= 1.1 * lost,
        )
        waits = readers["fetches"]["added_wait"]
        report(
            f"{readers['fetches']['count']} fetches, {readers['failures']} failed, added {waits}",
            ok=readers["failures"] == 0 and waits["worst"] < 60,
        )
        report_load(record)


def thrice() -> None:
    """Loses a tenth of the servers three times, each after the repair of the last."""
    with network(60, "--capacity", "70MiB") as net:
        net.fill([MB] * 60)
        with load(net, 3) as record:
            for turn in (1, 2, 3):
                victims, start = tenth(net), time.monotonic()
                net.fault("kill", victims)
                what = f"loss {turn} of {len(victims)} servers"
                report_healing(net, what, start, GRACE_SECONDS + PROMPT_SECONDS)
        report_load(record)
        report_all_read(net)


@contextmanager
def read_only(path: Path) -> Iterator[None]:
    """Permissions do not stop root, and only root may make a file immutable."""
    tool, lock, unlock = (
        ("chattr", "+i", "-i") if os.geteuid() == 0 else ("chmod", "u-w", "u+w")
    )
    subprocess.run([tool, lock, path], check=True)
    try:
        yield
    finally:
        subprocess.run([tool, unlock, path], check=True)


def rot(path: Path, bits: int) -> None:
    with path.open("r+b", buffering=0) as disk:
        for offset in random.sample(range(path.stat().st_size), bits):
            byte = os.pread(disk.fileno(), 1, offset)[0] ^ 1 << random.randrange(8)
            os.pwrite(disk.fileno(), bytes([byte]), offset)


def disks() -> None:
    """Brings servers back with empty, old, rotted and read-only disks."""

    def returns(what: str, index: int, damage: Callable[[], object]) -> None:
        held = net.totals([index])["holder_blocks"]
        net.fault("kill", [index])
        damage()
        start = time.monotonic()
        net.fault("restart", [index])
        report_healing(net, what, start, PROMPT_SECONDS)
        if what != "old and read-only disk":
            while (
                net.totals([index])["holder_blocks"] < held
                and time.monotonic() < start + 60
            ):
                time.sleep(1)
            now = net.totals([index])["holder_blocks"]
            report(f"{what}: it held {held} blocks, and now {now}", ok=now >= held)

    with network(30, "--capacity", "70MiB") as net:
        blocks = [net.server_dir(index) / "blocks" for index in range(net.size)]
        net.fill([MB] * 20)
        old = [
            shutil.copyfile(blocks[index], net.folder / f"old{index}")
            for index in range(3)
        ]
        net.fill([MB] * 20)
        with load(net, 3) as record:
            returns("empty disk", 4, lambda: net.fault("wipe", [4]))
            returns("old disk", 1, lambda: shutil.copyfile(old[1], blocks[1]))
            returns("rotted disk", 5, lambda: rot(blocks[5], 500))
            start = time.monotonic()
            rot(blocks[7], 500)
            report_healing(net, "rot under a running holder", start, 4 * GRACE_SECONDS)

            def freeze() -> None:
                shutil.copyfile(old[2], blocks[2])
                protection.enter_context(read_only(blocks[2]))

            protection = net.cleanup.enter_context(ExitStack())
            returns("old and read-only disk", 2, freeze)
            time.sleep(2 * GRACE_SECONDS)
            report_healing(net, "still read-only", time.monotonic(), PROMPT_SECONDS)
            returns("writable again", 2, protection.close)
        report_load(record)
        report_all_read(net)


def is_healed(net: Network, files: list[list[str] | None]) -> bool:
    """A refused upload may leave unsaved blocks, which repair passes over."""
    disks = evidence.of_each(list(map(net.server_dir, net.running())), "blocks")
    found = holders_in([{"disks": disks}])
    stripes = {name for names in files for name in names or []}
    copies = (len(found[it, column]) for it in stripes for column in range(COLUMNS))
    if not all(files) or min(copies) < 3:
        return False
    return net.census()["under_replicated"] <= net.totals()["holder_unsaved_blocks"]


def full() -> None:
    """Offers three times what the fleet can hold, then loses a tenth of the servers."""
    capacity = 24 << 20
    with network(30, "--capacity", capacity) as net:
        publisher = net.client("newsroom")

        def offer(size: int) -> tuple[str, float]:
            start = time.monotonic()
            try:
                net.documents.append(publisher.publish(size))
            except CommandError as error:
                return str(error), time.monotonic() - start
            return "saved", 0

        # A byte of a file takes 4.5 on disk.
        room = len(holders(net)) * capacity
        offers = in_parallel(offer, [MB] * round(3 * room / 4.5 / MB))
        outcomes, slowest = Counter(it[0] for it in offers), max(it[1] for it in offers)
        clear = all(outcome == "saved" or "full" in outcome for outcome in outcomes)
        report(f"publishes {dict(outcomes)}, slowest refusal {slowest:.1f} s", ok=clear)
        files = evidence.stripes(net.dir, net.documents)
        print(f"before the loss: {net.census()}")
        with load(net, 3) as record:
            start = time.monotonic()
            net.fault("kill", tenth(net))
            limit = GRACE_SECONDS + PROMPT_SECONDS
            while not is_healed(net, files) and time.monotonic() < start + limit + 120:
                time.sleep(1)
            seconds = time.monotonic() - start
            figure = f"3 copies of every saved block after {seconds:.1f} s"
            report(f"a tenth lost: {figure} (limit {limit})", ok=seconds <= limit)
        report_load(record, may_be_full=True)
        folders = map(net.server_dir, range(net.size))
        used = max(
            sum(it.stat().st_size for it in folder.iterdir()) for folder in folders
        )
        report(
            f"the fullest server uses {used} of {capacity} bytes", ok=used <= capacity
        )
        report_all_read(net)


def blocks_short(net: Network) -> int:
    census = net.census()
    return census["under_replicated"] + census["missing"]


def outage() -> None:
    """Takes 30% and then 50% of the servers down for longer than the grace period."""
    with network(60, "--capacity", "70MiB") as net:
        net.fill([MB] * 60)
        failed = 0
        for percent in (30, 50):
            victims = random.sample(net.running(), net.size * percent // 100)
            with load(net, 3) as record:
                net.fault("kill", victims)
                time.sleep(4 * GRACE_SECONDS)
                start = time.monotonic()
                net.fault("restart", victims)
            report(f"{percent}% down: {record}", ok="wrong" not in record.fetches)
            # The census cannot tell a failed publish's stripe.
            failed += record.publishes.total() - record.publishes["saved"]
            checker, saved = net.client("desk"), len(net.documents)
            while (healthy := checker.count_healthy(net.documents)) < saved:
                if time.monotonic() > start + 120:
                    break
            seconds = time.monotonic() - start
            report(
                f"{healthy} of {saved} healthy {seconds:.0f} s after",
                ok=healthy == saved,
            )
            while (short := blocks_short(net)) > failed * COLUMNS:
                if time.monotonic() > start + 120:
                    break
            report(
                f"{short} blocks lack a copy, after {failed} failed publishes",
                ok=short <= failed * COLUMNS,
            )
            report_all_read(net)


def refill() -> None:
    """Wipes one of 12 servers with no cap, to see how fast repair can go."""
    with network(12, "--capacity", "873MiB") as net:
        net.fill([20 * MB] * 30)
        held = net.totals([1])["holder_blocks"]
        net.fault("kill", [1])
        net.fault("wipe", [1])
        start = time.monotonic()
        net.fault("restart", [1])
        while (
            net.totals([1])["holder_blocks"] < held and time.monotonic() < start + 120
        ):
            time.sleep(0.1)
        rate = held * BLOCK_BYTES * 8 / MB / (time.monotonic() - start)
        report(f"{held} blocks came back at {rate:.0f} Mbit/s", ok=rate >= 300)
        report_healing(net, "wiped", start, PROMPT_SECONDS)


def scale(servers: int) -> None:
    """Counts one server's repair calls at rest and after a loss, with 60 blocks on each holder."""
    with network(servers, "--capacity", "9MiB") as net:
        net.fill([2 * MB] * (servers * 14 // 100))
        time.sleep(10)
        before = net.totals()
        time.sleep(120)
        resting, victims = net.totals(), tenth(net)
        print(
            f"at rest: {(resting - before)['repair_calls'] / servers / 2:.1f} calls a minute"
        )
        gone, start = net.totals(victims), time.monotonic()
        net.fault("kill", victims)
        time.sleep(GRACE_SECONDS)
        report_healing(net, f"{len(victims)} lost", start, P4_SECONDS)
        sockets = max(map(net.sockets, net.running()))
        totals = net.totals() + gone - resting
        print(
            f"{totals['holder_repaired_blocks']} written for {gone['holder_blocks']} lost; "
            f"{totals['repair_calls'] / len(net.running()):.0f} calls a server; "
            f"at most {sockets} sockets of all kinds"
        )
        report_all_read(net)


CASES: dict[str, Callable[[], None]] = {
    **{f"capped-{loss}": partial(capped, loss) for loss in LOSSES},
    **{f"scale-{servers}": partial(scale, servers) for servers in (100, 300, 1000)},
    "visited": visited,
    **{case.__name__: case for case in (storm, thrice, disks, full, outage, refill)},
}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=CASES)
    # Leaving by an exception takes the network down.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    CASES[parser.parse_args().case]()
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
