"""Real clients that publish and fetch."""

from __future__ import annotations

import hashlib
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from testnet import PROGRAM, Document, in_parallel, run

from history import counters
from history.record import LANE_RATES, MARKER, STRIPE_BYTES, Event, Recorder

SIZE_MIN = 10_000
SIZE_MAX = {"reader": 100_000, "desk": 1_000_000, "newsroom": 8_000_000}
# A client only asks for what its lane carries in this time.
LANE_SECONDS_MAX = 32
BUSY_SECONDS, IDLE_SECONDS = 10, 6
# The judge needs longer spells of a lane with few batches.
POCKET_PACE = 4
HUNG_SECONDS, DRAW_SECONDS_MAX = 300, 120
# This share of the publishes is killed, within this time or once it has paid, and then repeated.
INTERRUPTED_SHARE, INTERRUPTED_SECONDS = 0.25, 3
# Each reporter's pass, with its allowance in stripes.
PASSES = {
    "newsroom": 2048,
    "desk": 512,
    "post0": 256,
    "post1": 256,
    "post2": 256,
    "small": 12,
    "crashing": 256,
    "folders": 128,
}
SECRET_PREFIXES = [MARKER.encode(), b"shelf1", b"shelffeed1"]

Job = Callable[[threading.Event], None]
# What is killed in the middle of a publish.
Victim = Literal["command", "client"] | None


def launch(*arguments: object) -> subprocess.Popen[str]:
    command, pipe = [PROGRAM, *map(str, arguments)], subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)


def finish(
    command: subprocess.Popen[str], stdin: str = "", seconds: float = HUNG_SECONDS
) -> tuple[str, str | None]:
    """Returns the output and the error, which is empty if the command was killed or gave no reason."""
    try:
        output, error = command.communicate(stdin, seconds)
    except subprocess.TimeoutExpired:
        command.kill()
        return command.communicate()[0], ""
    return output, error.strip() if command.returncode else None


def attempt(
    *arguments: object, stdin: str = "", seconds: float = HUNG_SECONDS
) -> tuple[str, str | None]:
    return finish(launch(*arguments), stdin, seconds)


def await_bad_moment(command: subprocess.Popen[str], client: Client, left: int) -> bool:
    """Waits for a random time, or until a token is spent. Says whether the command still runs."""
    until = time.monotonic() + random.choice(
        [INTERRUPTED_SECONDS * random.random(), HUNG_SECONDS]
    )
    while (
        command.poll() is None
        and time.monotonic() < until
        and client.stripes_left() == left
    ):
        time.sleep(0.05)
    return command.poll() is None


def pass_path(network: Path, name: str) -> Path:
    return network / "passes" / f"{name}.pass"


def copy_home(source: Path, target: Path) -> None:
    in_use = shutil.ignore_patterns("control", "lock", "pid", ".*")
    shutil.copytree(source, target, ignore=in_use, dirs_exist_ok=True)


def new_content(size: int) -> bytes:
    """Random, so that it is not compressed, with markers that would show if it were not encrypted."""
    pages = (MARKER.encode() + os.urandom(4096) for _ in range(0, size, 4096))
    return b"".join(pages)[:size]


def content_of(path: Path) -> bytes:
    """A file's bytes, or all of a folder's names and files in one string."""
    if path.is_file():
        return path.read_bytes()
    parts = ((it.name.encode(), content_of(it)) for it in sorted(path.iterdir()))
    return b"".join(b"%s/%d/%s" % (name, len(it), it) for name, it in parts)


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
    # Held by a write, so that a change in the allowance is that write's.
    writing: threading.Lock = field(default_factory=threading.Lock)

    def status(self) -> Event:
        return dict(json.loads(run("client", "status", "--home", self.home, "--json")))

    def allowance(self) -> Event | None:
        allowance: Event | None = json.loads(
            run("client", "allowance", "--home", self.home, "--json")
        )
        return allowance

    def stripes_left(self) -> int:
        """Zero with no pass, or one with no limit."""
        allowance = self.status()["has_pass"] and self.allowance()
        return int(allowance["left_bytes"] // STRIPE_BYTES) if allowance else 0

    def pid(self) -> int:
        return int((self.home / "pid").read_text())

    def inodes(self) -> list[str]:
        """Those of its sockets."""
        found = []
        with suppress(OSError, ValueError):
            for path in Path(f"/proc/{self.pid()}/fd").iterdir():
                with suppress(OSError):
                    found += re.findall(r"socket:\[(\d+)]", os.readlink(path))
        return found

    def connections(self) -> int:
        sockets = counters.sockets_of(self.home)
        return len(sockets.links) + len(sockets.dials)

    def kill(self) -> None:
        """Returns once it has ended. Its control socket has just shown that the id is its own."""
        run("client", "status", "--home", self.home)
        os.kill(self.pid(), signal.SIGKILL)
        while self.inodes():
            time.sleep(0.05)

    def quote(self, *source: object) -> int:
        """The stripes that the reporter is told that a file will still cost."""
        words = ["publish", "--home", self.home, "--dry-run", "--json", *source]
        cost = json.loads(run(*words)).get("cost")
        return int(cost["bytes"] // STRIPE_BYTES) if cost else 0

    def leaks(self) -> list[str]:
        files = (it for it in self.home.rglob("*") if it.is_file())
        return [
            it.name
            for it in files
            if any(word in it.read_bytes() for word in SECRET_PREFIXES)
        ]


class Load:
    def __init__(self, record: Recorder, network: Path, folder: Path) -> None:
        self.record, self.network, self.folder = record, network, folder
        self.clients: list[Client] = []
        self.documents: list[Document] = []
        self.folder_keys: set[str] = set()

    def new_home(self, lane: str) -> Path:
        return Path(tempfile.mkdtemp(dir=self.folder, prefix=lane))

    def join(
        self,
        lane: str,
        *options: object,
        has_room: bool = True,
        home: Path | None = None,
        is_fast: bool = False,
        owner: str | None = None,
    ) -> Client | None:
        client, start = Client(home or self.new_home(lane), lane), time.time()
        options += ("--network", self.network / "network.toml", "--lane", lane)
        options += ("--no-steady" if is_fast else "--steady",)
        _, error = attempt("client", "start", "--home", client.home, *options)
        fields = {"client": client.home.name, "lane": lane, "has_room": has_room}
        fields |= {"is_fast": is_fast, "owner": owner or client.home.name}
        self.record.note("join", start, error=error, **fields)
        if error is not None:
            return None
        self.clients.append(client)
        return client

    def must_join(
        self,
        lane: str,
        *options: object,
        home: Path | None = None,
        is_fast: bool = False,
    ) -> Client:
        client = self.join(lane, *options, home=home, is_fast=is_fast)
        if client is None:
            raise RuntimeError(f"a {lane} client could not join: see the record")
        return client

    def join_unlimited(self) -> Client:
        return self.must_join("newsroom", "--pass", self.network / "publish.pass")

    def join_reporter(self, lane: str, name: str, *, is_fast: bool = False) -> Client:
        client = self.must_join(
            lane, "--pass", pass_path(self.network, name), is_fast=is_fast
        )
        self.await_draw(client, name, is_thief=False)
        return client

    def await_draw(self, client: Client, name: str, *, is_thief: bool) -> None:
        start = time.time()
        while time.time() - start < DRAW_SECONDS_MAX:
            if (client.allowance() or {}).get("supply") != "drawing":
                break
            time.sleep(0.5)
        fields = {"pass": name, "granted": PASSES[name], "left": client.stripes_left()}
        self.record.note(
            "draw", start, client=client.home.name, is_thief=is_thief, **fields
        )

    def note_changes(self, client: Client, known: Event) -> Event:
        """How often it has left a guard, for each reason, unless that is known."""
        start, counts = time.time(), client.status()["guard_changes"]
        if counts != known:
            self.record.note("changes", start, client=client.home.name, counts=counts)
        return dict(counts)

    def leave(self, client: Client, *, is_crash: bool = False) -> None:
        start, left = time.time(), client.stripes_left()
        self.note_changes(client, {})
        self.clients.remove(client)
        if is_crash:
            client.kill()
        else:
            run("client", "stop", "--home", client.home)
        name, leaks = client.home.name, client.leaks()
        self.record.note("leave", start, client=name, left=left, leaks=leaks)

    def crash(self, client: Client) -> None:
        """Kills a reporter's client, and starts it again with what its home remembers."""
        client.kill()
        run("client", "start", "--home", client.home)

    def dismiss(self) -> None:
        in_parallel(self.leave, list(self.clients))

    def publish(
        self,
        client: Client,
        size: int | None = None,
        victim: Victim = None,
        *,
        is_listed: bool = True,
    ) -> Document | None:
        """A new file. Readers choose among those that are listed."""
        exponent = random.uniform(math.log(SIZE_MIN), math.log(SIZE_MAX[client.lane]))
        path = self.folder / f"{MARKER}-{os.urandom(8).hex()}"
        path.write_bytes(new_content(size or round(math.exp(exponent))))
        document = self.publish_path(client, path, victim, is_listed=is_listed)
        path.unlink()
        return document

    def publish_path(
        self,
        client: Client,
        path: Path,
        victim: Victim,
        *options: object,
        is_listed: bool = True,
    ) -> Document | None:
        """If the first try is killed or fails, a second publishes the same."""
        with client.writing:
            document = self.try_publish(client, path, victim, *options)
            document = document or self.try_publish(client, path, None, *options)
        if document and path.is_dir():
            self.folder_keys.add(document.key)
        if document and is_listed:
            self.documents.append(document)
        return document

    def try_publish(
        self, client: Client, path: Path, victim: Victim, *options: object
    ) -> Document | None:
        data, left = content_of(path), client.stripes_left()
        quoted, start = client.quote(path, *options), time.time()
        command = launch("publish", "--home", client.home, "--yes", path, *options)
        is_interrupted = bool(victim) and await_bad_moment(command, client, left)
        if is_interrupted and victim == "client":
            self.crash(client)
        elif is_interrupted:
            command.kill()
        output, error = finish(command)
        end, key = time.time(), output.strip() or None
        if is_interrupted:
            error = None if key else "killed by the test"
            time.sleep(0.5)  # The client notices, and stops spending.
        sha256 = hashlib.sha256(data).hexdigest()
        self.record.note(
            "publish",
            start,
            end=end,
            client=client.home.name,
            name=path.name,
            size=len(data),
            sha256=sha256,
            key=key,
            error=error,
            quoted=quoted,
            charged=left - client.stripes_left(),
            is_interrupted=is_interrupted,
        )
        return Document(key, len(data), sha256) if key else None

    def fetch(self, client: Client, document: Document, kind: str = "fetch") -> None:
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            path, start = Path(folder) / "copy", time.time()
            words = ["fetch", "--home", client.home, "--output", path]
            _, error = attempt(*words, stdin=document.key)
            got = content_of(path) if path.exists() else None
        self.record.note(
            kind,
            start,
            client=client.home.name,
            lane=client.lane,
            key=document.key,
            error=error,
            sha256=None if got is None else hashlib.sha256(got).hexdigest(),
        )

    def choose(self, lane: str, at_once: int = 1) -> Document:
        """The file of rank R in proportion to 1/R, ranking the oldest or the newest first."""
        limit = LANE_RATES[lane] * LANE_SECONDS_MAX / at_once
        fitting = [it for it in self.documents if it.size <= limit]
        ranked = fitting[:: random.choice([1, -1])]
        return random.choices(ranked, [1 / (n + 1) for n in range(len(ranked))])[0]

    def reader(self, client: Client) -> Job:
        def job(stop: threading.Event) -> None:
            pace = POCKET_PACE if client.lane == "pocket" else 1
            while not stop.wait(pace * IDLE_SECONDS * random.uniform(0.5, 1.5)):
                until = time.monotonic() + pace * BUSY_SECONDS
                while time.monotonic() < until and not stop.is_set():
                    self.fetch(client, self.choose(client.lane))

        return job

    def publisher(self, client: Client, rest_seconds: float) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(random.uniform(0, 2 * rest_seconds)):
                if random.random() < INTERRUPTED_SHARE:
                    self.publish(client, SIZE_MAX[client.lane], "command")
                else:
                    self.publish(client)

        return job

    def crasher(self, client: Client, rest_seconds: float) -> Job:
        def job(stop: threading.Event) -> None:
            while not stop.wait(random.uniform(0, 2 * rest_seconds)):
                self.publish(client, SIZE_MAX[client.lane], "client")

        return job

    def read_back(self) -> None:
        """Every saved file, through a client that has never seen the network."""
        client = self.must_join("newsroom")
        in_parallel(lambda it: self.fetch(client, it), self.documents)
