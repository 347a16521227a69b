#!/usr/bin/env python3
"""Aims a tenth of a full network of real processes at files that nobody has read.

It publishes two files, and then others until the network says that it is full. Every holder
restarts, and the other files are flooded with reads. Then the worst tenth for each file is frozen,
and a new reader fetches it. Exits with 1 if that fails, takes over a minute or needs no search.
With 300 servers it takes about ten minutes, 12 GB of memory and 3 GB in TMPDIR.
"""

from __future__ import annotations

import argparse
import json
import sys
import time
from contextlib import ExitStack

from testnet import Client, CommandError, Document, Network, in_parallel, network

SIZES = 100_000, 20_000_000
FILLER_SIZES = 8_000_000, 2_000_000, 400_000
FATAL_COLUMNS = 9
WAIT_MAX_S = 60
FLOOD_READERS = 6
SETTLING_S = 10

# For each column, the servers that hold it.
Stripe = list[set[int]]


def fill(publisher: Client) -> list[Document]:
    """Publishes ever smaller files, until not even the smallest fits."""
    documents = []
    for size in FILLER_SIZES:
        try:
            while True:
                documents.append(publisher.publish(size))
        except CommandError as error:
            if "full" not in str(error):
                raise
    return documents


def until_nothing_is_given(net: Network) -> None:
    before = -1
    while (given := net.totals()["spare_given_blocks"]) != before:
        before = given
        time.sleep(3)


def flood(net: Network, documents: list[Document]) -> None:
    with ExitStack() as stack:
        flags = "--lane", "desk", "--steady"
        readers = [
            stack.enter_context(net.reader(*flags)) for _ in range(FLOOD_READERS)
        ]
        counts = in_parallel(lambda it: it.fetch_all(documents), readers)
    print(f"the flood's fetches: {dict(sum(counts[1:], counts[0]))}")


def take_columns(stripe: Stripe, budget: int) -> tuple[set[int], int]:
    """Takes the cheapest column again and again. Gives the servers, and the columns gone."""
    taken: set[int] = set()
    left = list(stripe)
    while left:
        cheapest = min(left, key=lambda it: len(it - taken))
        if len(taken | cheapest) > budget:
            break
        taken |= cheapest
        left.remove(cheapest)
    return taken, len(stripe) - len(left)


def worst_tenth(net: Network, client: Client, document: Document) -> set[int]:
    printed = client.run("testnet", "holders", "--dir", net.dir, stdin=document.key)
    stripes = [[set(column) for column in it] for it in json.loads(printed)]
    budget = net.size // 10
    raids = [take_columns(it, budget) for it in stripes]
    taken, columns = max(raids, key=lambda it: it[1])
    if columns < FATAL_COLUMNS:
        sys.exit(f"a tenth of {net.size} servers takes only {columns} columns")
    holders = [it for it in range(net.size) if it % 3 and it not in taken]
    taken.update(holders[: budget - len(taken)])
    print(f"{len(taken)} servers hold all of {columns} columns of one stripe")
    return taken


def comes_in_time(net: Network, document: Document, taken: set[int]) -> bool:
    # Files share stripes, and what an earlier search found is still served from memory.
    restart_holders(net)
    time.sleep(SETTLING_S)
    net.fault("pause", taken)
    searches = net.totals()["courier_searches"]
    start = time.monotonic()
    with net.reader() as reader:
        outcome = reader.fetch(document)
        wait = time.monotonic() - start
    searches = net.totals()["courier_searches"] - searches
    print(f"{document.size} bytes: {outcome} after {wait:.0f} s, {searches} searches")
    net.fault("resume", taken)
    return outcome == "exact" and wait <= WAIT_MAX_S and searches > 0


def restart_holders(net: Network) -> None:
    holders = [it for it in range(net.size) if it % 3]
    net.fault("kill", holders)
    net.fault("restart", holders)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=300)
    parser.add_argument("--capacity", default="8MiB")
    args = parser.parse_args()
    with network(args.servers, "--capacity", args.capacity, "--grace", "1h") as net:
        publisher = net.client("newsroom")
        targets = [publisher.publish(size) for size in SIZES]
        others = fill(publisher)
        raids = [(it, worst_tenth(net, publisher, it)) for it in targets]
        until_nothing_is_given(net)
        restart_holders(net)
        flood(net, others)
        until_nothing_is_given(net)

        totals = net.totals(it for it in range(net.size) if it % 3)
        saved = totals["holder_blocks"]
        print(
            f"{100 * saved / totals['holder_slots']:.0f}% of the slots are saved blocks"
        )
        print(f"a block has {3 * totals['spare_copies'] / saved:.2f} spare copies")
        came = [comes_in_time(net, document, taken) for document, taken in raids]
    sys.exit(0 if all(came) else 1)


if __name__ == "__main__":
    main()
