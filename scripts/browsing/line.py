"""A SOCKS5 proxy on loopback that can be cut, which stands for one reader's connection."""

from __future__ import annotations

import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


class Line(socketserver.ThreadingTCPServer):
    daemon_threads = True
    is_cut = False

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.socket.getsockname()[1]}"


class Connection(socketserver.BaseRequestHandler):
    server: Line

    def handle(self) -> None:
        with suppress(OSError, IndexError), self.connect() as server:
            self.request.sendall(b"\5\0\0\1" + bytes(6))
            other = {self.request: server, server: self.request}
            while not self.server.is_cut:
                for end in select.select(other, [], [], 0.1)[0]:
                    data = end.recv(1 << 16)
                    if not data:
                        return
                    other[end].sendall(data)

    def connect(self) -> socket.socket:
        """Takes any password, and goes only to loopback."""
        has_password = 2 in self.read(self.read(2)[1])
        self.request.sendall(b"\5\2" if has_password else b"\5\0")
        if has_password:
            self.read(self.read(2)[1])
            self.read(self.read(1)[0])
            self.request.sendall(b"\1\0")
        request = self.read(10)
        if self.server.is_cut or request[3:5] != b"\1\x7f":
            raise ConnectionRefusedError
        address = socket.inet_ntoa(request[4:8]), int.from_bytes(request[8:])
        return socket.create_connection(address)

    def read(self, count: int) -> bytes:
        return bytes(self.request.recv(count, socket.MSG_WAITALL))


@contextmanager
def line() -> Iterator[Line]:
    with Line(("127.0.0.1", 0), Connection) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
