"""A throwaway network of real processes, with clients that check every byte they fetch."""

from __future__ import annotations

import hashlib
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

PROGRAM = os.environ.get(
    "LANTERNSHELF",
    str(Path(__file__).resolve().parent.parent / "target/release/lanternshelf"),
)
EXAMPLES = Path(PROGRAM).parent / "examples"
BLOCK_BYTES = 32 * 1024
STORY_PATIENCE_S = 400

T = TypeVar("T")
R = TypeVar("R")


class CommandError(Exception):
    """The program exited with an error. The message is its last line."""


def run(*arguments: object, stdin: str = "", program: str = PROGRAM) -> str:
    command = [program, *map(str, arguments)]
    done = subprocess.run(
        command, input=stdin, capture_output=True, text=True, check=False
    )
    if done.returncode != 0:
        raise CommandError(
            (done.stderr.strip() or f"exit {done.returncode}").splitlines()[-1]
        )
    return done.stdout


def steward_status(folder: Path, *flags: str, program: str = PROGRAM) -> str:
    """What `steward status` prints, also while it fails for the problems that it lists."""
    command = [program, "steward", "status", "--dir", str(folder), *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        raise CommandError(done.stderr.strip())
    return done.stdout


def in_parallel(job: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(job, items))


@dataclass(frozen=True)
class Usage:
    """What a process has used. `sent` is all that it wrote, to disk too."""

    cpu_s: float
    sent: int
    memory: int
    sockets: int

    @staticmethod
    def of(pid: int) -> Usage:
        folder = Path(f"/proc/{pid}")
        stat = (folder / "stat").read_text().rpartition(")")[2].split()
        return Usage(
            cpu_s=(int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
            sent=int((folder / "io").read_text().split()[3]),
            memory=int(stat[21]) * os.sysconf("SC_PAGE_SIZE"),
            sockets=sum(it.is_socket() for it in (folder / "fd").iterdir()),
        )


@dataclass(frozen=True)
class Document:
    key: str
    size: int
    sha256: str


@dataclass(frozen=True)
class Client:
    home: Path
    program: str = PROGRAM

    def run(self, *arguments: object, stdin: str = "") -> str:
        return run(*arguments, "--home", self.home, stdin=stdin, program=self.program)

    def publish(self, size: int, *flags: str) -> Document:
        data = os.urandom(size)
        with tempfile.TemporaryDirectory(dir=self.home.parent) as folder:
            path = Path(folder) / "document"
            path.write_bytes(data)
            key = self.run("publish", "--yes", *flags, path).strip()
        return Document(key, size, hashlib.sha256(data).hexdigest())

    def fetch(self, document: Document) -> str:
        """Returns "exact", "failed" (explicitly, leaving no file) or "wrong"."""
        with tempfile.TemporaryDirectory(dir=self.home.parent) as folder:
            path = Path(folder) / "document"
            try:
                self.run("fetch", "--output", path, stdin=document.key)
            except CommandError:
                return "wrong" if path.exists() else "failed"
            is_exact = hashlib.sha256(path.read_bytes()).hexdigest() == document.sha256
            return "exact" if is_exact else "wrong"

    def post_to_new_feed(self, size: int) -> str:
        """Gives the address of a feed with one story."""
        file = self.home.parent / f"{os.urandom(8).hex()}.feed"
        address = run("feed", "create", "--output", file, "--name", file.stem)
        post = ["feed", "post", "--feed", file, "--title", "News"]
        self.run(*post, stdin=self.publish(size).key)
        return address.strip()

    def await_stories(self, feeds: list[str], part: str = "title") -> None:
        """Follows feeds of one story each, until all have their "title" or are "ready"."""
        self.run("follow", stdin="\n".join(feeds))
        end = time.monotonic() + STORY_PATIENCE_S
        while time.monotonic() < end:
            stories = json.loads(self.run("stories", "--json"))
            if sum(bool(it[part]) for it in stories) == len(feeds):
                return
            time.sleep(0.1)
        raise CommandError("the stories never came")

    def count_healthy(self, documents: Iterable[Document]) -> int:
        keys = "\n".join(document.key for document in documents)
        lines = self.run("check", "--json", stdin=keys).splitlines()
        return sum(json.loads(line)["state"] == "healthy" for line in lines)

    def fetch_all(self, documents: Iterable[Document]) -> Counter[str]:
        return Counter(in_parallel(self.fetch, documents))


@dataclass
class Network:
    folder: Path
    size: int
    cleanup: ExitStack
    down: set[int] = field(default_factory=set)
    documents: list[Document] = field(default_factory=list)
    # Held by a publish, whose blocks may lack copies until it ends, and by a census.
    publishing: threading.Lock = field(default_factory=threading.Lock)

    @property
    def dir(self) -> Path:
        return self.folder / "net"

    def running(self) -> list[int]:
        return [index for index in range(self.size) if index not in self.down]

    def server_dir(self, index: int) -> Path:
        return self.dir / "servers" / str(index)

    def client(self, lane: str, *flags: str) -> Client:
        home = Path(tempfile.mkdtemp(dir=self.folder, prefix="client"))
        network, publish_pass = self.dir / "network.toml", self.dir / "publish.pass"
        self.cleanup.callback(run, "client", "stop", "--home", home)
        options = ["--network", network, "--pass", publish_pass, "--lane", lane]
        run("client", "start", "--home", home, *options, *flags)
        return Client(home)

    @contextmanager
    def reader(self, *flags: str) -> Iterator[Client]:
        """A new home with no pass."""
        client = Client(Path(tempfile.mkdtemp(dir=self.folder, prefix="reader")))
        try:
            client.run(
                "client", "start", "--network", self.dir / "network.toml", *flags
            )
            yield client
        finally:
            client.run("client", "stop")

    def fill(self, sizes: Iterable[int]) -> None:
        client = self.client("newsroom")
        self.documents += in_parallel(client.publish, sizes)
        run("client", "stop", "--home", client.home)

    def restart_all(self, *options: object) -> None:
        run("testnet", "down", "--dir", self.dir)
        run("testnet", "up", "--dir", self.dir, *options)

    def continue_far(self, command: str, plan: object, *path: str) -> None:
        """Stops, and runs this script's `command` on the folder at 80 ms, with `plan` as input.
        `path` has flags for `wide_area`."""
        run("testnet", "down", "--dir", self.dir)
        sys.stdout.flush()
        words = [
            EXAMPLES / "wide_area",
            *path,
            "--",
            sys.executable,
            sys.argv[0],
            command,
        ]
        subprocess.run(
            [*map(str, words), self.folder], input=json.dumps(plan).encode(), check=True
        )

    def fault(self, verb: str, indexes: Iterable[int]) -> None:
        indexes = list(indexes)
        run("testnet", "fault", "--dir", self.dir, verb, *indexes)
        if verb in ("kill", "pause"):
            self.down.update(indexes)
        elif verb in ("restart", "resume"):
            self.down.difference_update(indexes)

    def metrics(self, indexes: Iterable[int] | None = None) -> list[Counter[str]]:
        def of(index: int) -> Counter[str]:
            status = json.loads(
                run("server", "status", "--dir", self.server_dir(index), "--json")
            )
            return Counter(
                {it.removesuffix("_total"): n for it, n in status["metrics"].items()}
            )

        return in_parallel(of, self.running() if indexes is None else indexes)

    def totals(self, indexes: Iterable[int] | None = None) -> Counter[str]:
        return sum(self.metrics(indexes), Counter())

    def usage(self, index: int) -> Usage:
        return Usage.of(int((self.server_dir(index) / "pid").read_text()))

    def sockets(self, index: int) -> int:
        return self.usage(index).sockets

    def census(self) -> dict[str, int]:
        with self.publishing:
            return dict(
                json.loads(run("testnet", "census", "--dir", self.dir, "--json"))
            )

    def seconds_to_heal(self, since: float, limit: float, poll: float = 1) -> float:
        """From `since` to the end of the first census with 3 copies of every block, or infinity."""
        while time.monotonic() - since < limit:
            census = self.census()
            is_whole = census["unreadable_stripes"] == 0
            if is_whole and census["under_replicated"] + census["missing"] == 0:
                return round(time.monotonic() - since, 1)
            time.sleep(poll)
        print(f"not healed: {self.census()}")
        return float("inf")


@contextmanager
def network(servers: int, *options: object) -> Iterator[Network]:
    """Lives in a new folder under TMPDIR, which goes with it."""
    with ExitStack() as cleanup:
        folder = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(prefix="shelf"))
        )
        net = Network(folder, servers, cleanup)
        run("testnet", "up", "--dir", net.dir, "--servers", servers, *options)
        cleanup.callback(run, "testnet", "down", "--dir", net.dir)
        yield net


@contextmanager
def continued(folder: Path) -> Iterator[Network]:
    """Brings back the network that `continue_far` has stopped."""
    with ExitStack() as cleanup:
        net = Network(folder, len(os.listdir(folder / "net/servers")), cleanup)
        cleanup.callback(run, "testnet", "down", "--dir", net.dir)
        run("testnet", "up", "--dir", net.dir)
        yield net


@dataclass
class Load:
    fetches: Counter[str] = field(default_factory=Counter)
    publishes: Counter[str] = field(default_factory=Counter)
    slowest_fetch_s: float = 0

    def __str__(self) -> str:
        fetches, publishes = dict(self.fetches), dict(self.publishes)
        return f"fetches {fetches}, slowest {self.slowest_fetch_s:.1f} s; publishes {publishes}"


@contextmanager
def load(net: Network, publish_every: float | None, readers: int = 3) -> Iterator[Load]:
    """Keeps fetching the network's documents, and publishing more, on the desk lane."""
    record, stop, lock = Load(), threading.Event(), threading.Lock()

    def read(client: Client) -> None:
        while not stop.wait(0.2):
            start = time.monotonic()
            outcome = client.fetch(random.choice(net.documents))
            with lock:
                record.fetches[outcome] += 1
                record.slowest_fetch_s = max(
                    record.slowest_fetch_s, time.monotonic() - start
                )

    def write(client: Client) -> None:
        while not stop.wait(publish_every):
            try:
                with net.publishing:
                    net.documents.append(
                        client.publish(random.randrange(10_000, 200_000))
                    )
                record.publishes["saved"] += 1
            except CommandError as error:
                record.publishes[str(error)] += 1

    jobs = [read] * readers + [write] * (publish_every is not None)
    clients = [net.client("desk") for _ in jobs]
    with ThreadPoolExecutor(len(jobs) or 1) as pool:
        running = [
            pool.submit(job, client) for job, client in zip(jobs, clients, strict=True)
        ]
        try:
            yield record
        finally:
            stop.set()
        for job in running:
            job.result()
