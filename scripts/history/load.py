"""Real clients that publish and fetch, and a tap that watches their links from outside."""

from __future__ import annotations

import hashlib
import math
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from testnet import PROGRAM, Document, in_parallel, run

from history.record import LANE_RATES, MARKER, Recorder

SIZE_MIN = 10_000
SIZE_MAX = {"reader": 100_000, "desk": 1_000_000, "newsroom": 8_000_000}
# A client only asks for what its lane carries in this time.
LANE_SECONDS_MAX = 32
BUSY_SECONDS, IDLE_SECONDS, TAP_SECONDS = 10, 6, 1
HUNG_SECONDS = 300

Job = Callable[[threading.Event], None]


def attempt(*arguments: object, stdin: str = "") -> tuple[str, str | None]:
    """Returns the output and the error, which is empty if the command hung or gave no reason."""
    try:
        done = subprocess.run(
            [PROGRAM, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            text=True,
            check=False,
            timeout=HUNG_SECONDS,
        )
    except subprocess.TimeoutExpired:
        return "", ""
    return done.stdout, done.stderr.strip() if done.returncode else None


def new_content(size: int) -> bytes:
    """Random, so that it is not compressed, with markers that would show if it were not encrypted."""
    pages = (MARKER.encode() + os.urandom(4096) for _ in range(0, size, 4096))
    return b"".join(pages)[:size]


@contextmanager
def running(*jobs: Job) -> Iterator[None]:
    """Runs each job in a thread until the block ends. A job's error is raised then."""
    stop = threading.Event()
    with ThreadPoolExecutor(len(jobs)) as pool:
        futures = [pool.submit(job, stop) for job in jobs]
        try:
            yield
        finally:
            stop.set()
        for future in futures:
            future.result()


@dataclass(frozen=True)
class Client:
    home: Path
    lane: str


class Load:
    def __init__(self, record: Recorder, network: Path, folder: Path) -> None:
        self.record, self.network, self.folder = record, network, folder
        self.clients: list[Client] = []
        self.documents: list[Document] = []
        self.authors: list[Client] = []
        # The address of the guard that sends each client the most.
        self.guards: dict[Client, str] = {}

    def join(
        self, lane: str, *, publishes: bool = False, has_room: bool = True
    ) -> Client | None:
        client = Client(Path(tempfile.mkdtemp(dir=self.folder, prefix=lane)), lane)
        options = ["--network", self.network / "network.toml", "--lane", lane]
        options += ["--pass", self.network / "publish.pass"] * publishes
        start = time.time()
        _, error = attempt("client", "start", "--home", client.home, *options)
        fields = {"client": client.home.name, "lane": lane, "has_room": has_room}
        self.record.note("join", start, error=error, **fields)
        if error is not None:
            return None
        self.clients.append(client)
        return client

    def must_join(self, lane: str, *, publishes: bool = False) -> Client:
        client = self.join(lane, publishes=publishes)
        if client is None:
            raise RuntimeError(f"a {lane} client could not join: see the record")
        return client

    def dismiss(self) -> None:
        clients, self.clients = self.clients, []
        in_parallel(lambda it: run("client", "stop", "--home", it.home), clients)

    def publish(self, client: Client, size: int | None = None) -> Document | None:
        exponent = random.uniform(math.log(SIZE_MIN), math.log(SIZE_MAX[client.lane]))
        data = new_content(size or round(math.exp(exponent)))
        path = self.folder / f"{MARKER}-{os.urandom(8).hex()}"
        path.write_bytes(data)
        start, sha256 = time.time(), hashlib.sha256(data).hexdigest()
        output, error = attempt("publish", "--home", client.home, "--yes", path)
        key = output.strip() or None
        fields = {"name": path.name, "size": len(data), "sha256": sha256, "key": key}
        self.record.note(
            "publish", start, client=client.home.name, error=error, **fields
        )
        path.unlink()
        if key is None:
            return None
        document = Document(key, len(data), sha256)
        self.documents.append(document)
        return document

    def fetch(self, client: Client, document: Document) -> None:
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            path, start = Path(folder) / "copy", time.time()
            words = ["fetch", "--home", client.home, "--output", path]
            _, error = attempt(*words, stdin=document.key)
            got = path.read_bytes() if path.exists() else None
        self.record.note(
            "fetch",
            start,
            client=client.home.name,
            lane=client.lane,
            key=document.key,
            error=error,
            sha256=None if got is None else hashlib.sha256(got).hexdigest(),
        )

    def choose(self, lane: str) -> Document:
        """The file of rank R in proportion to 1/R, ranking the oldest or the newest first."""
        limit = LANE_RATES[lane] * LANE_SECONDS_MAX
        fitting = [it for it in self.documents if it.size <= limit]
        ranked = fitting[:: random.choice([1, -1])]
        return random.choices(ranked, [1 / (n + 1) for n in range(len(ranked))])[0]

    def reader(self, client: Client) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(IDLE_SECONDS * random.uniform(0.5, 1.5)):
                until = time.monotonic() + BUSY_SECONDS
                while time.monotonic() < until and not stop.is_set():
                    self.fetch(client, self.choose(client.lane))

        return job

    def publisher(self, client: Client, rest_seconds: float) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(random.uniform(0, 2 * rest_seconds)):
                self.publish(client)

        return job

    def mixed(self, lanes: list[str], rest_seconds: float) -> list[Job]:
        """Readers on these lanes, two publishers and the tap, with a first few files."""
        join = partial(self.must_join, publishes=True)
        self.authors = in_parallel(join, ["newsroom", "desk"])
        in_parallel(partial(self.publish, self.authors[0]), [SIZE_MIN, *[None] * 11])
        readers = in_parallel(self.must_join, lanes)
        publishers = [self.publisher(it, rest_seconds) for it in self.authors]
        return [*map(self.reader, readers), *publishers, self.tap]

    def read_back(self) -> None:
        """Every saved file, through a client that has never seen the network."""
        in_parallel(partial(self.fetch, self.must_join("newsroom")), self.documents)

    def tap(self, stop: threading.Event) -> None:
        while not stop.wait(TAP_SECONDS):
            start, sockets = time.time(), self.socket_counters()
            end = time.time()
            for client in list(self.clients):
                links = dict(sockets[it] for it in inodes(client) if it in sockets)
                fields = {"client": client.home.name, "lane": client.lane, "end": end}
                self.record.note("links", start, links=links, **fields)
                if links:
                    busiest = max(links, key=lambda name: links[name][1])
                    self.guards[client] = busiest.split()[1]

    def socket_counters(self) -> dict[str, tuple[str, tuple[int, int]]]:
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


def inodes(client: Client) -> list[str]:
    found = []
    with suppress(OSError):
        pid = int((client.home / "pid").read_text())
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                found += re.findall(r"socket:\[(\d+)]", os.readlink(path))
    return found
