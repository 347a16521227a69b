"""Asks the kernel about a few processes' own sockets.

`ss` walks every socket of the machine, which takes too long beside 1,000 servers.
"""

from __future__ import annotations

import ctypes
import os
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

# From Linux's headers. Python has no names for them.
PIDFD_GETFD, SO_PEERNAME, TCP_ESTABLISHED = 438, 28, 1
# Of `struct tcp_info`: state, bytes_received, notsent_bytes, bytes_sent, bytes_retrans, rcv_ooopack.
TCP_INFO = struct.Struct("=B127xQ8xI52xQQ8xI")
IPV4_ADDRESS = struct.Struct("!2xH4s8x")
LIBC = ctypes.CDLL(None)


@dataclass
class Sockets:
    # By its two ends: the bytes sent and received, and the packets that overtook a lost one.
    links: dict[str, tuple[int, int, int]] = field(default_factory=dict)
    # The far ends of all other IP sockets, such as those that are still dialling.
    dials: list[str] = field(default_factory=list)


def take_priority() -> None:
    """A look is short, and must not wait its turn on a full machine."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


def look(homes: list[Path]) -> tuple[float, float, list[Sockets]]:
    """The times before and after, and the sockets of each home's client."""
    start = time.time()
    found = list(map(sockets_of, homes))
    return start, time.time(), found


def sockets_of(home: Path) -> Sockets:
    """There are none if its client is not running."""
    found = Sockets()
    with suppress(FileNotFoundError, ProcessLookupError, ValueError):
        pid = int((home / "pid").read_text())
        if home.name in Path(f"/proc/{pid}/cmdline").read_text():
            for it in borrowed(pid):
                # It may have just been closed.
                with suppress(OSError):
                    count(it, found)
    return found


def borrowed(pid: int) -> Iterator[socket.socket]:
    """A copy of each of its IP sockets, which is closed before the next."""
    process = os.pidfd_open(pid)
    try:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            copy = (
                LIBC.syscall(PIDFD_GETFD, process, int(path.name), 0)
                if path.is_socket()
                else -1
            )
            if copy < 0:
                continue
            try:
                it = socket.socket(fileno=copy)
            except OSError:
                os.close(copy)  # Its number has just gone to a file.
                continue
            with it:
                if it.family in (socket.AF_INET, socket.AF_INET6):
                    yield it
    finally:
        os.close(process)


def count(it: socket.socket, found: Sockets) -> None:
    if (it.family, it.type) != (socket.AF_INET, socket.SOCK_STREAM):
        found.dials.append(f"{it.family.name} {it.type.name}")
        return
    # Unlike `getpeername`, this answers while it dials.
    name = it.getsockopt(socket.SOL_SOCKET, SO_PEERNAME, IPV4_ADDRESS.size)
    port, host = IPV4_ADDRESS.unpack(name)
    peer = f"{socket.inet_ntoa(host)}:{port}"
    info = it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    state, received, waiting, sent, again, unordered = TCP_INFO.unpack(info)
    if state == TCP_ESTABLISHED:
        ends = "{}:{} {}".format(*it.getsockname(), peer)
        found.links[ends] = sent - again + waiting, received, unordered
    else:
        found.dials.append(peer)
