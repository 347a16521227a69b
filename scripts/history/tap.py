"""Watches the clients' links from outside, through the kernel's counters."""

from __future__ import annotations

import multiprocessing
import threading
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

from history import counters
from history.load import Client, Load

TAP_SECONDS = 1


class Tap:
    def __init__(self, load: Load) -> None:
        self.load = load
        # The address of the guard that sends each client the most.
        self.guards: dict[Client, str] = {}
        # The addresses of all that each has had a link to.
        self.peers: dict[Client, set[str]] = defaultdict(set)

    def watch(self, stop: threading.Event) -> None:
        """Looks from a process of its own, where the load's threads cannot hold a look up."""
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(1, context, counters.take_priority) as apart:
            while not stop.wait(TAP_SECONDS):
                clients = list(self.load.clients)
                homes = [it.home for it in clients]
                start, end, found = apart.submit(counters.look, homes).result()
                for client, sockets in zip(clients, found, strict=True):
                    self.note(client, sockets, start, end)

    def note(
        self, client: Client, sockets: counters.Sockets, start: float, end: float
    ) -> None:
        links = sockets.links
        fields = {"client": client.home.name, "lane": client.lane, "end": end}
        self.load.record.note("links", start, **fields, **vars(sockets))
        self.peers[client] |= {name.split()[1] for name in links}
        if links:
            busiest = max(links, key=lambda name: links[name][1])
            self.guards[client] = busiest.split()[1]
