#!/usr/bin/env python3
"""Records one run: a test network in a network namespace of its own, and clients that take up
activities in random order while tcpdump watches. Writes each window's features as JSON."""

import argparse
import ipaddress
import json
import mmap
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import features

SERVERS = 12
SLOW_WRITES, STALL_READS, STALL_WORK = 1, 2, 4
LEAKS = {"leaky": 8, "faint": 16}
# Too long to fetch in a spell: on `newsroom`, and on the lanes that readers use.
FILE_BYTES, SHORTER_FILE_BYTES = 48 << 20, 8 << 20
# These lanes stand for a `reader` client on a step of its visit. Between these seconds after its
# start it is surely on that step, and its tails are too.
STEPS = {"sprint": (3, 106), "jog": (133, 556)}
# Short enough for `pocket` to fetch ahead, and too long for `desk` to finish in a spell.
STORY_BYTES = 3 << 20
# It sets the time between editions, so a run with a feed cannot have the usual hour.
FEED_GRACE_SECONDS = 30
ACTIVITIES = ["fetch", "fail", "publish", "ahead"]
WINDOWS_PER_SPELL, LEAD_SECONDS = 2, 0.4
# Until an activity's first answers come. Fetching ahead begins with a lookup and a page.
LEAD_TICKS, AHEAD_LEAD_TICKS, AHEAD_LEAD_SECONDS = 4, 12, 1.2
# Until what an activity set going has left the circuits, so that idle windows are really idle.
DRAIN_SECONDS = {"idle": 0.0, "fetch": 2.0, "ahead": 2.0, "fail": 0.5, "freeze": 5.0}
POCKET_DRAIN_FACTOR = 4
PUBLISH_DRAIN_SECONDS = {"reader": 34.0, "desk": 10.0, "newsroom": 3.0}
STOCKING_SECONDS = {"reader": 105, "desk": 10, "newsroom": 3}
SETTINGS = {
    "calm": "nothing else",
    "cpu": "each client has one core, and shares it with a busy loop",
    "disk": "each of a client's writes takes 100 ms, and each flush 500 ms",
    "stall": "couriers and holders sit on their answers for seconds, while cover flows",
    "freeze": "clients stay idle, and the activity is that two of the four couriers are frozen",
    "leaky": "the control: every process sends 4 ms late while the clients are busy",
    "faint": "the same with 0.5 ms, which is well inside the program's own random delays",
}


@dataclass
class Client:
    place: int
    lane: str
    publishes: bool
    home: Path
    wrapper: list[str] = field(default_factory=list)
    started_at: float = 0.0
    ports: set[int] = field(default_factory=set)
    windows: list[dict[str, Any]] = field(default_factory=list)

    def note_ports(self) -> None:
        pid = (self.home / "pid").read_text().strip()
        table = subprocess.run(
            ["ss", "-Htnp"], capture_output=True, text=True, check=True
        ).stdout
        lines = (line for line in table.splitlines() if f"pid={pid}," in line)
        self.ports |= {int(line.split()[3].rsplit(":")[-1]) for line in lines}


class Run:
    watches_relays = True
    shorter_file_bytes = SHORTER_FILE_BYTES

    def __init__(
        self, args: argparse.Namespace, folder: Path, stack: ExitStack
    ) -> None:
        self.args, self.folder, self.stack = args, folder, stack
        self.net = folder / "net"
        source, library = Path(__file__).with_name("faults.c"), folder / "faults.so"
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True
        )
        (folder / "switches").write_bytes(bytes(256))
        with open(folder / "switches", "r+b") as file:
            self.switches = mmap.mmap(file.fileno(), 0)
        self.env = os.environ | {
            "LD_PRELOAD": str(library),
            "OBSERVER_SWITCHES": str(folder / "switches"),
        }
        self.keys: dict[str, bytes] = {}
        self.end = 0.0

    def program(
        self, *words: Any, prefix: list[str] | None = None, given: bytes = b""
    ) -> bytes:
        command = [*(prefix or []), self.args.program, *map(str, words)]
        done = subprocess.run(
            command, env=self.env, input=given, capture_output=True, check=False
        )
        if done.returncode:
            sys.exit(f"{words[:2]} failed: {done.stderr.decode()}")
        return done.stdout

    def spawn(self, command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
        child = subprocess.Popen(command, **options)
        self.stack.callback(child.kill)
        return child

    def join(self, net: Path, client: Client) -> None:
        words = ["--home", client.home, "--network", net / "network.toml"]
        if client.lane in STEPS:
            words += ["--no-steady"]
        else:
            words += ["--steady", "--lane", client.lane]
        words += ["--pass", net / "publish.pass"] * client.publishes
        self.stack.callback(self.program, "client", "stop", "--home", client.home)
        client.started_at = time.time()
        self.program("client", "start", *words, prefix=client.wrapper)

    def keep_fast(self, client: Client, seconds: float) -> None:
        """Starts again with a new home, unless its step will last for `seconds` more."""
        status = self.program("client", "status", "--json", "--home", client.home)
        if not json.loads(status)["fast_seconds_left"]:
            sys.exit("a fast start ended early, so this run is void")
        first, last = STEPS[client.lane]
        if time.time() + seconds > client.started_at + last:
            self.program("client", "stop", "--home", client.home)
            shutil.rmtree(client.home)
            self.join(self.net, client)
        time.sleep(max(0, client.started_at + first - time.time()))

    def publish_on(
        self, net: Path, capacity: str, size: int, with_feed: bool = False
    ) -> bytes:
        self.stack.callback(self.program, "testnet", "down", "--dir", net)
        grace = f"{FEED_GRACE_SECONDS}s" if with_feed else "1h"
        options = ["--servers", SERVERS, "--capacity", capacity, "--grace", grace]
        self.program("testnet", "up", "--dir", net, *options)
        author = Client(255, "newsroom", True, net / "255")
        self.join(net, author)
        if with_feed:
            self.keys["ahead"] = self.open_feed(author)
        key = self.publish(author, "large", size)
        self.program("client", "stop", "--home", author.home)
        return key

    def publish(self, author: Client, name: str, size: int) -> bytes:
        (self.folder / name).write_bytes(os.urandom(size))
        return self.program(
            "publish", "--home", author.home, "--yes", self.folder / name
        )

    def open_feed(self, author: Client) -> bytes:
        """Makes a feed with one story, and returns its address once the story has appeared."""
        feed, key = self.folder / "feed", self.publish(author, "story", STORY_BYTES)
        address = self.program("feed", "create", "--output", feed, "--name", "Feed")
        words = ["--home", author.home, "--feed", feed, "--title", "Story"]
        self.program("feed", "post", *words, given=key)
        time.sleep(FEED_GRACE_SECONDS)
        return address

    def set_up(self) -> list[Client]:
        # Another network's key is sound, but no courier finds its stripes.
        self.keys["fail"] = self.publish_on(self.folder / "other", "16MiB", 400_000)
        self.program("testnet", "down", "--dir", self.folder / "other")
        is_slow = {"pocket", "reader", *STEPS}.issuperset(self.args.clients)
        size = self.shorter_file_bytes if is_slow else FILE_BYTES
        self.keys["fetch"] = self.publish_on(
            self.net, self.args.capacity, size, "ahead" in self.args.activities
        )
        (self.folder / "small").write_bytes(os.urandom(6000))
        # Clients and houses get cores apart, as machines of their own would have. On shared cores
        # a client's work slows its guard's acknowledgements, which no real guard could show.
        cores = sorted(os.sched_getaffinity(0))
        own, *houses = (",".join(map(str, cores[part::4])) for part in range(4))
        for place in range(SERVERS):
            pid = (self.net / f"servers/{place}/pid").read_text().strip()
            pin = [
                "taskset",
                "--all-tasks",
                "--cpu-list",
                "--pid",
                houses[place % 3],
                pid,
            ]
            subprocess.run(pin, check=True, stdout=subprocess.DEVNULL)
        clients = []
        for place, name in enumerate(self.args.clients, start=100):
            client = Client(
                place, name.rstrip("+"), name.endswith("+"), self.folder / str(place)
            )
            client.wrapper = ["taskset", "--cpu-list", own]
            if self.args.setting == "cpu":
                client.wrapper[-1] = random.choice(own.split(","))
                self.spawn([*client.wrapper, "sh", "-c", "while :; do :; done"])
            clients.append(client)
        return clients

    @contextmanager
    def transfer(self, client: Client, activity: str) -> Iterator[None]:
        output = Path(tempfile.mkdtemp(dir=self.folder))
        words: list[Any] = ["fetch", "--home", client.home, "--output", output / "file"]
        if activity == "publish":
            source = self.folder / ("small" if client.lane == "reader" else "large")
            words = ["publish", "--home", client.home, "--yes", source]
        pipes: Any = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen(
            [*client.wrapper, self.args.program, *words], **pipes
        ) as child:
            assert child.stdin and child.stderr
            child.stdin.write(self.keys.get(activity, b""))
            child.stdin.close()
            yield
            # A window in which nothing was going on would flatter the result.
            if child.poll():
                print(
                    f"{client.lane} {activity}: {child.stderr.read()!r}",
                    file=sys.stderr,
                )
                del client.windows[-WINDOWS_PER_SPELL:]
            child.kill()
        subprocess.run(["rm", "-rf", output], check=False)

    @contextmanager
    def following(self, client: Client) -> Iterator[None]:
        def run(*words: str) -> bytes:
            home, address = client.home, self.keys["ahead"]
            return self.program(
                *words, "--home", home, prefix=client.wrapper, given=address
            )

        run("follow")
        yield
        if [story["ready"] for story in json.loads(run("stories", "--json"))] != [
            False
        ]:
            print(f"{client.lane} ahead: no story was on its way", file=sys.stderr)
            del client.windows[-WINDOWS_PER_SPELL:]
        run("unfollow")

    @contextmanager
    def doing(self, clients: list[Client], activity: str) -> Iterator[None]:
        with ExitStack() as undo:
            if activity == "freeze":
                couriers = random.sample(range(2, SERVERS, 3), 2)
                self.program("testnet", "fault", "--dir", self.net, "pause", *couriers)
                resume = ["testnet", "fault", "--dir", self.net, "resume", *couriers]
                undo.callback(self.program, *resume)
            elif activity != "idle":
                for client in clients:
                    undo.enter_context(
                        self.following(client)
                        if activity == "ahead"
                        else self.transfer(client, activity)
                    )
                if self.args.setting in LEAKS:
                    self.switches[:] = bytes([LEAKS[self.args.setting]]) * 256
                    undo.callback(self.switches.__setitem__, slice(None), bytes(256))
            yield

    def drive(self, clients: list[Client]) -> None:
        """Takes `clients` through spells together. Each is drawn afresh, and half are idle."""
        can_publish = all(client.publishes for client in clients)
        busy = [
            name for name in self.args.activities if can_publish or name != "publish"
        ]
        tick = max(features.TICK_NS[client.lane] for client in clients) / 10**9
        lead = max(LEAD_SECONDS, LEAD_TICKS * tick)
        if "ahead" in busy:
            lead = max(AHEAD_LEAD_SECONDS, AHEAD_LEAD_TICKS * tick)
        has_pocket = any(client.lane == "pocket" for client in clients)
        length = self.args.window
        busy = ["freeze"] if self.args.setting == "freeze" else busy
        if self.args.setting == "disk":
            self.switches[clients[0].place] = SLOW_WRITES
        time.sleep(max(STOCKING_SECONDS[c.lane] if c.publishes else 3 for c in clients))
        while time.time() < self.end:
            for client in clients:
                if client.lane in STEPS:
                    self.keep_fast(client, 2 * (lead + length * WINDOWS_PER_SPELL) + 3)
            activity = random.choice(busy + ["idle"] * len(busy))
            with self.doing(clients, activity):
                time.sleep(lead)
                spell = time.time_ns()
                time.sleep(length * WINDOWS_PER_SPELL)
                for client in clients:
                    for start in range(0, length * WINDOWS_PER_SPELL, length):
                        window = {
                            "activity": activity,
                            "spell": spell,
                            "at": spell + start * 10**9,
                        }
                        client.windows.append(window)
            for client in clients:
                client.note_ports()
            if activity == "publish":
                time.sleep(PUBLISH_DRAIN_SECONDS[clients[0].lane])
            else:
                time.sleep(
                    DRAIN_SECONDS[activity] * (POCKET_DRAIN_FACTOR if has_pocket else 1)
                )

    def stall(self) -> None:
        while time.time() < self.end:
            couriers = [(place, STALL_WORK) for place in range(2, SERVERS, 3)]
            holders = [(place, STALL_READS) for place in range(SERVERS)]
            for place, switch in random.sample(couriers, 2) + random.sample(holders, 4):
                self.switches[place] = switch
            time.sleep(random.uniform(0.2, 3))
            self.switches[:SERVERS] = bytes(SERVERS)
            time.sleep(random.uniform(0.2, 2))

    def record(self) -> list[dict[str, Any]]:
        capture = self.folder / "capture"
        options = [
            "-i",
            "lo",
            "-B",
            "65536",
            "-s",
            str(features.SNAP_BYTES),
            "--nano",
            "-w",
            "-",
        ]
        with open(capture, "wb") as file:
            pipes: Any = {"stdout": file, "stderr": subprocess.PIPE}
            # Some builds switch to a user of their own, who may not exist.
            command = ["tcpdump", "-Z", "root", *options, "ip and tcp"]
            tcpdump = self.spawn(command, **pipes)
        clients = self.set_up()
        if tcpdump.poll() is not None:
            sys.exit(f"tcpdump has stopped: {tcpdump.communicate()[1].decode()}")
        for client in clients:
            self.join(self.net, client)
        self.end = time.time() + self.args.seconds
        together = self.args.setting in ("freeze", *LEAKS)
        with ThreadPoolExecutor(len(clients) + 1) as pool:
            groups = [clients] if together else [[client] for client in clients]
            jobs = [pool.submit(self.drive, group) for group in groups]
            jobs += [pool.submit(self.stall)] if self.args.setting == "stall" else []
            for job in jobs:
                job.result()
        time.sleep(1.5)
        tcpdump.send_signal(signal.SIGINT)
        if not re.search(rb"\b0 packets dropped by kernel", tcpdump.communicate()[1]):
            sys.exit("tcpdump dropped packets, so this run is void")
        return list(self.views(clients, capture))

    def views(self, clients: list[Client], capture: Path) -> Iterator[dict[str, Any]]:
        address, port = tomllib.loads((self.net / "testnet.toml").read_text())[
            "first"
        ].split(":")
        links = features.read_links(capture, range(int(port), int(port) + SERVERS + 3))
        first, local = (int(ipaddress.ip_address(ip)) for ip in (address, "127.0.0.1"))
        for client in clients:
            own = [
                k
                for k in links
                if k.dialler == local and k.dialler_port in client.ports
            ]
            views = {"client link": own}
            # Only a lane's sole client has relay links to itself, which is the worst case.
            # Those of `pocket` and `reader` have about the same rate, and cannot be told apart.
            alike = (
                {"pocket", "reader"}
                if client.lane in ("pocket", "reader")
                else {client.lane}
            )
            # A visitor's steady circuits run on the lane of `reader`.
            # And each visitor passes through the other steps.
            alike |= set(STEPS) if alike & {"reader", *STEPS} else set()
            if (
                self.watches_relays
                and sum(other.lane in alike for other in clients) == 1
            ):
                hops = {"guard to middle": (0, 1), "middle to courier": (1, 2)}
                if client.lane in STEPS:
                    hops["guard to usher"] = (0, 0)
                for name, hop in hops.items():
                    views[name] = features.relay_links(links, first, hop, client.lane)
            views |= {
                f"{name}, blurred": [link.blurred() for link in seen]
                for name, seen in views.items()
            }
            bounds = [
                (w["at"], w["at"] + self.args.window * 10**9) for w in client.windows
            ]
            for view, seen in views.items():
                if not seen:
                    sys.exit(f"the capture has no {view} on {client.lane}")
                ticks = (
                    features.TICK_NS
                    if view.startswith("client")
                    else features.RELAY_TICK_NS
                )
                rows = features.link_features(seen, ticks[client.lane], bounds)
                about = {
                    "view": view,
                    "lane": client.lane,
                    "setting": self.args.setting,
                }
                yield about | {"windows": client.windows, "features": rows}


def main(kind: type[Run] = Run) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument(
        "--program", type=os.path.abspath, default="target/release/lanternshelf"
    )
    explained = "; ".join(f"{name}: {meaning}" for name, meaning in SETTINGS.items())
    parser.add_argument("--setting", choices=SETTINGS, default="calm", help=explained)
    lanes = [*features.TICK_NS, *(lane + "+" for lane in STOCKING_SECONDS)]
    default = ["reader", "desk+", "newsroom+"]
    parser.add_argument(
        "--clients",
        nargs="+",
        choices=lanes,
        default=default,
        help=f"lanes; + also publishes; {' and '.join(STEPS)} are steps of a visit",
    )
    parser.add_argument(
        "--activities",
        nargs="+",
        choices=ACTIVITIES,
        default=ACTIVITIES[:3],
        help="what busy clients do; ahead fetches a followed story",
    )
    parser.add_argument("--window", type=int, default=2, help="its length in seconds")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--capacity", default="256MiB")
    args = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 4 or os.geteuid():
        sys.exit("this needs root, and at least 4 cores")
    # A new namespace has only loopback, so the capture can hold nobody else's traffic.
    if os.environ.get("OBSERVER_OUTER") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["OBSERVER_OUTER"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    with (
        tempfile.TemporaryDirectory(prefix="observer-") as folder,
        ExitStack() as stack,
    ):
        args.output.write_text(json.dumps(kind(args, Path(folder), stack).record()))


if __name__ == "__main__":
    main()
