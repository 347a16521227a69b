"""Watches the clients' links from outside, through the kernel's counters."""

from __future__ import annotations

import re
import subprocess
import threading
import time
from collections import defaultdict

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
        while not stop.wait(TAP_SECONDS):
            start, sockets = time.time(), socket_counters()
            end = time.time()
            for client in list(self.load.clients):
                links = dict(sockets[it] for it in client.inodes() if it in sockets)
                fields = {"client": client.home.name, "lane": client.lane, "end": end}
                self.load.record.note("links", start, links=links, **fields)
                self.peers[client] |= {name.split()[1] for name in links}
                if links:
                    busiest = max(links, key=lambda name: links[name][1])
                    self.guards[client] = busiest.split()[1]


def socket_counters() -> dict[str, tuple[str, tuple[int, int]]]:
    """For each socket's inode: its two ends, and the kernel's count of bytes each way."""
    # A test network's servers dial from other loopback addresses, and have many sockets.
    wanted = "( src 127.0.0.1 or not src 127.0.0.0/8 )"
    command = ["ss", "-HtineO", "state", "established", wanted]
    table = subprocess.run(command, capture_output=True, text=True, check=True)
    sockets = {}
    for line in table.stdout.splitlines():
        field = dict(re.findall(r"(\w+):(\d+)", line))
        sent, again, waiting, received = (
            int(field.get(name, 0))
            for name in ["bytes_sent", "bytes_retrans", "notsent", "bytes_received"]
        )
        ends = " ".join(line.split()[2:4])
        sockets[field["ino"]] = (ends, (sent - again + waiting, received))
    return sockets
