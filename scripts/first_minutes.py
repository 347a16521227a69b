#!/usr/bin/env python3
"""Times a new reader's first minutes through the command line, with a fast start or without.

It uses only commands that 0.3 has too, so LANTERNSHELF can name any version. Every byte is checked.
"""

from __future__ import annotations

import argparse
import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from testnet import Client, Document, Network, network, run

MIB = 1 << 20
GRACE_SECONDS = 20
POLL_SECONDS = 0.2


def make_feed(
    net: Network, reporter: Client, number: int
) -> tuple[str, list[Document]]:
    """Returns its address and its two stories."""
    secret = net.folder / f"feed{number}"
    address = run("feed", "create", "--output", secret, "--name", f"Feed {number}")
    stories = [reporter.publish(random.randrange(4_000, 60_000)) for _ in range(2)]
    for story in stories:
        reporter.run(
            "feed", "post", "--feed", secret, "--title", story.sha256, stdin=story.key
        )
    return address, stories


def start_reader(net: Network, args: argparse.Namespace, name: str) -> Client:
    reader = Client(net.folder / name)
    net.cleanup.callback(reader.run, "client", "stop")
    options = ["--network", net.dir / "network.toml", "--lane", args.lane]
    # Version 0.3 has no fast start, and refuses the flag.
    if "--no-steady" in reader.run("client", "start", "--help"):
        options.append("--steady" if args.steady else "--no-steady")
    reader.run("client", "start", *options)
    return reader


def time_fetch(reader: Client, document: Document) -> float:
    start = time.monotonic()
    if reader.fetch(document) != "exact":
        raise SystemExit("a fetch failed")
    return time.monotonic() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=60)
    parser.add_argument("--readers", type=int, default=5, help="of each kind")
    parser.add_argument("--lane", default="reader")
    parser.add_argument("--steady", action="store_true", help="go without a visit")
    args = parser.parse_args()
    with (
        network(args.servers, "--grace", f"{GRACE_SECONDS}s") as net,
        ThreadPoolExecutor(32) as pool,
    ):
        reporter = net.client("newsroom")
        files = pool.map(reporter.publish, [MIB] * args.readers)
        feeds = list(pool.map(lambda it: make_feed(net, reporter, it), range(10)))
        stories = [story for _, own in feeds for story in own]
        documents = list(files)
        reporter.run("client", "stop")
        time.sleep(GRACE_SECONDS + 2)

        def paste(number: int) -> float:
            reader = start_reader(net, args, f"paster{number}")
            return time_fetch(reader, documents[number])

        def follow(number: int) -> tuple[float, float]:
            start, titles = time.monotonic(), 0.0
            reader = start_reader(net, args, f"follower{number}")
            for address, _ in feeds:
                reader.run("follow", stdin=address)
            while True:
                listed = json.loads(reader.run("stories", "--json"))
                if {it["title"] for it in listed} == {it.sha256 for it in stories}:
                    titles = titles or time.monotonic() - start
                    if all(it["ready"] for it in listed):
                        break
                time.sleep(POLL_SECONDS)
            ready = time.monotonic() - start
            for story in stories:
                time_fetch(reader, story)
            return titles, ready

        pasted = pool.map(paste, range(args.readers))
        titles, ready = zip(*pool.map(follow, range(args.readers)), strict=True)
        for name, waits in (
            ("titles of 10 feeds", titles),
            ("their stories", ready),
            ("1 MiB by key", tuple(pasted)),
        ):
            print(
                f"{name}: median {statistics.median(waits):.2f} s, worst {max(waits):.2f} s"
            )


if __name__ == "__main__":
    main()
