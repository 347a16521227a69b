#!/usr/bin/env python3
"""Times the `field` lane on a home line, while a tenth of the servers fail each minute.

The line has 5 Mbit/s down and 1.5 up, and loses 1% of its packets. Every round trip is 80 ms.
It needs root, iproute2 and `cargo build --release --bins --example wide_area`.
"""

from __future__ import annotations

import argparse
import json
import random
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import astuple
from pathlib import Path
from typing import Any

from outages import drop_out
from publishing import MB, capacity_for
from subcommands import Subcommands
from testnet import Client, Document, Network, continued, network, run
from waits import raids

Json = dict[str, Any]

LINE = "--line-mbit 5 --line-up-mbit 1.5 --loss-percent 1 --loss-on-line-only"
SERVERS = 30
MIB = 1 << 20


@contextmanager
def on_field(net: Network, is_held: bool, *flags: str) -> Iterator[Client]:
    lane = [] if is_held else ["--lane", "field", "--steady"]
    with net.reader(*lane, *flags) as client:
        if is_held:
            client.run("client", "hold", "--hours", 1)
            # Holds begin on multiples of ten minutes.
            time.sleep(600 - time.time() % 600)
        yield client


@contextmanager
def reporter(net: Network, is_held: bool) -> Iterator[Client]:
    rationed = net.folder / "reporter.pass"
    grant = ["--allowance", "256MiB", "--output", rationed]
    run("testnet", "pass", "--dir", net.dir, *grant)
    with on_field(net, is_held, "--pass", str(rationed)) as client:
        # The guide has a reporter start well before, which draws the allowance.
        while not has_drawn(client):
            time.sleep(1)
        yield client


def allowance_of(client: Client) -> Any:
    return json.loads(client.run("client", "allowance", "--json"))


def has_drawn(client: Client) -> bool:
    balance = allowance_of(client)["balance"]
    return bool(balance["unspent"] > 0 and balance["coming"] == 0)


def time_video(net: Network, plan: Json) -> list[Document]:
    size = plan["megabytes"] * MB
    with (
        reporter(net, plan["hold"]) as client,
        raids(net),
        ThreadPoolExecutor() as pool,
    ):
        before = allowance_of(client)["left_bytes"]
        start = time.monotonic()
        publish = pool.submit(client.publish, size, "--keep-trying")
        # About a third of the way.
        time.sleep(plan["megabytes"] * 3)
        drop_out(60)
        video = publish.result()
        minutes = (time.monotonic() - start) / 60
        paid = before - allowance_of(client)["left_bytes"]
    print(f"{size / MIB:.1f} MiB in {minutes:.1f} minutes, for {paid / MIB} MiB")
    return [video]


def time_photos(net: Network, plan: Json) -> list[Document]:
    published, waits = [], []
    with reporter(net, plan["hold"]) as client, raids(net):
        for _ in range(plan["count"]):
            time.sleep(random.uniform(0, 10))
            start = time.monotonic()
            published.append(client.publish(2 * MB))
            waits.append(round(time.monotonic() - start, 1))
    print(f"Seconds to the key: median {statistics.median(waits)} of {sorted(waits)}")
    return published


def time_archive(net: Network, plan: Json) -> list[Document]:
    archive = Document(*plan["document"])
    with on_field(net, plan["hold"]) as client, raids(net):
        start = time.monotonic()
        outcome = client.fetch(archive)
        rate = archive.size / (time.monotonic() - start)
    hours = 4000 * MB / rate / 3600
    print(f"{outcome}, at {rate / 1024:.0f} KiB/s. 4 GB would take {hours:.2f} hours")
    return []


CASES = {it.__name__: it for it in (time_video, time_photos, time_archive)}


def far(folder: Path) -> None:
    """The part that runs behind the line."""
    plan = json.load(sys.stdin)
    with continued(folder) as net:
        published = CASES[plan["case"]](net, plan)
    (folder / "published").write_text(json.dumps([astuple(it) for it in published]))


def with_room_for(megabytes: int) -> AbstractContextManager[Network]:
    capacity = capacity_for((megabytes * 3 // 2 + 20) * MB, SERVERS)
    return network(SERVERS, "--capacity", capacity, "--grace", "5m")


def publish_far(megabytes: int, plan: Json) -> None:
    """Afterwards a reader with no such line checks every byte."""
    with with_room_for(megabytes) as net:
        net.continue_far("far", plan, *LINE.split())
        net.restart_all()
        published = json.loads((net.folder / "published").read_text())
        outcomes = net.client("newsroom").fetch_all(Document(*it) for it in published)
        print(f"Fetched: {dict(outcomes)}")


def video(args: argparse.Namespace) -> None:
    """One large publish, through a dropout of a minute and a new address."""
    plan = {"case": "time_video", "hold": args.hold, "megabytes": args.megabytes}
    publish_far(args.megabytes, plan)


def photos(args: argparse.Namespace) -> None:
    """Publishes of 2 MB, one after another."""
    plan = {"case": "time_photos", "hold": args.hold, "count": args.count}
    publish_far(2 * args.count, plan)


def archive(args: argparse.Namespace) -> None:
    """The rate of one long fetch."""
    with with_room_for(args.megabytes) as net:
        net.fill([args.megabytes * MB])
        document = astuple(net.documents[0])
        plan = {"case": "time_archive", "hold": args.hold, "document": document}
        net.continue_far("far", plan, *LINE.split())


def main() -> None:
    if sys.argv[1:2] == ["far"]:
        return far(Path(sys.argv[2]))
    commands = Subcommands(__doc__)
    commands.parser.add_argument(
        "--hold", action="store_true", help="start on `reader`, and hold `field`"
    )
    commands.add(video).add_argument("--megabytes", type=int, default=200)
    commands.add(photos).add_argument("--count", type=int, default=20)
    commands.add(archive).add_argument("--megabytes", type=int, default=100)
    commands.run()


if __name__ == "__main__":
    main()
