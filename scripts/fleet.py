"""A test network on several machines, founded with the commands that real operators use.

Run the same command on every machine. The first of `--hosts` runs the stewards. The guards', the
middles' and the couriers' machines follow, and any others are left for clients. They swap cards,
the network file and the pass over plain HTTP, so use it only on a private network of your own.
"""

from __future__ import annotations

import argparse
import functools
import http.server
import json
import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from testnet import PROGRAM, CommandError, in_parallel, run, steward_status

HOUSES = ("guard", "middle", "courier")
STEWARDS = 3
SWAP_PORT, STEWARD_PORT, SERVER_PORT, METRICS_PORT = 7300, 7310, 7400, 9000
SWAP_SECONDS_MAX = 600
RETRY_SECONDS = 2
SEEDERS = 8


@dataclass(frozen=True)
class Server:
    """One server of the fleet, on the machine at `place`."""

    number: int
    place: int
    house: str


@dataclass(frozen=True)
class Machine:
    """The plan of the whole fleet, and this machine's place in it."""

    hosts: list[str]
    fleet: list[Server]
    place: int
    folder: Path

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        parser.add_argument("--hosts", required=True, help="names, with commas between")
        parser.add_argument(
            "--me", required=True, help="this machine's name in --hosts"
        )
        parser.add_argument("--dir", type=Path, required=True)
        for house in HOUSES:
            parser.add_argument(f"--{house}s", required=True, metavar="MACHINESxEACH")

    @staticmethod
    def of(args: argparse.Namespace) -> Machine:
        hosts, place = args.hosts.split(","), 0
        fleet: list[Server] = []
        for house in HOUSES:
            machines, each = map(int, getattr(args, house + "s").split("x"))
            for _ in range(machines):
                place += 1
                fleet += [Server(len(fleet) + it, place, house) for it in range(each)]
        return Machine(hosts, fleet, hosts.index(args.me), args.dir.resolve())

    def role(self) -> str:
        if self.place == 0:
            return "steward"
        return self.servers()[0].house if self.servers() else "client"

    def address(self, port: int) -> str:
        return f"{socket.gethostbyname(self.hosts[self.place])}:{port}"

    def servers(self) -> list[Server]:
        return [it for it in self.fleet if it.place == self.place]

    def forerunners(self, every: int) -> list[Server]:
        """Servers that `up --replace` has in the place of some of this machine's at first."""
        late = [it for it in self.servers() if is_late(it, every)]
        return [replace(it, number=it.number + len(self.fleet)) for it in late]

    def home(self, server: Server) -> Path:
        return self.folder / "servers" / str(server.number)

    def stewards(self) -> list[Path]:
        count = STEWARDS if self.place == 0 else 0
        return [self.folder / "stewards" / str(it) for it in range(count)]

    @contextmanager
    def swapping(self) -> Iterator[None]:
        """Lets the other machines `take` what this one will `offer`."""
        (self.folder / "offered").mkdir(parents=True, exist_ok=True)
        files = functools.partial(Files, directory=str(self.folder / "offered"))
        with Swap((self.hosts[self.place], SWAP_PORT), files) as swap:
            threading.Thread(target=swap.serve_forever, daemon=True).start()
            yield
            swap.shutdown()

    def offer(self, name: str, text: str) -> None:
        draft = self.folder / "draft"
        draft.write_text(text)
        draft.rename(self.folder / "offered" / name)

    def take(self, place: int, name: str) -> Path:
        url = f"http://{self.hosts[place]}:{SWAP_PORT}/{name}"
        deadline = time.monotonic() + SWAP_SECONDS_MAX
        while time.monotonic() < deadline:
            try:
                with urllib.request.urlopen(url, timeout=10) as reply:
                    (self.folder / name).write_bytes(reply.read())
                return self.folder / name
            except OSError:
                time.sleep(1)
        raise SystemExit(f"{url} never came")


class Swap(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


class Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass


def is_late(server: Server, every: int) -> bool:
    return every > 0 and server.number % every == 0


def start(role: str, folder: Path) -> subprocess.Popen[bytes]:
    command = [PROGRAM, role, "run", "--dir", str(folder)]
    with folder.with_suffix(".errors").open("a") as errors:
        child = subprocess.Popen(
            command, stdout=errors, stderr=errors, start_new_session=True
        )
    folder.with_suffix(".pid").write_text(str(child.pid))
    return child


def pid_of(folder: Path) -> int | None:
    """Checks the command line, since a process id may have been reused."""
    try:
        pid = int(folder.with_suffix(".pid").read_text())
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return None
    return pid if str(folder) in words else None


def send(folder: Path, number: signal.Signals) -> None:
    if pid := pid_of(folder):
        os.kill(pid, number)


def found(machine: Machine, grace: str, capacity: str) -> None:
    stewards = machine.stewards()
    cards = [
        run("steward", "init", "--dir", it, "--address", machine.address(port)).strip()
        for port, it in enumerate(stewards, STEWARD_PORT)
    ]
    terms = ["--private", "--grace", grace, "--usual-capacity", capacity]
    for it in stewards:
        run("steward", "found", "--dir", it, *terms, *cards)
        start("steward", it)
    (machine.folder / "leader").write_text(cards[0].split("@")[0])
    machine.offer("first.toml", (stewards[0] / "network.toml").read_text())


def create(machine: Machine, args: argparse.Namespace, server: Server) -> str:
    """Makes and starts a server, and returns its card and its house."""
    home = machine.home(server)
    terms = ["--bandwidth", args.bandwidth]
    terms += ["--capacity", args.capacity] if server.house != "guard" else []
    line = run(
        *("server", "init", "--dir", home, *terms),
        *("--network", machine.folder / "first.toml"),
        *("--address", machine.address(SERVER_PORT + server.number)),
        *("--metrics", f"127.0.0.1:{METRICS_PORT + server.number}"),
    )
    settings = (home / "server.toml").read_text()
    settings = re.sub("(?m)^cache = .*", f'cache = "{args.cache}"', settings)
    for pool in ("paced", "work") if args.threads else ():
        settings += f"{pool}_threads = {args.threads}\n"
    (home / "server.toml").write_text(settings)
    start("server", home)
    card = next(word for word in line.split() if "@" in word)
    return f"{card} {server.house}"


def apply(machine: Machine, server: Server) -> None:
    """The stewards' queues are shorter than a whole fleet, so it may have to wait for a place."""
    flags = ["--dir", machine.home(server), "--operator", f"operator{server.number}"]
    for attempt in reversed(range(SWAP_SECONDS_MAX // RETRY_SECONDS)):
        try:
            run("server", "apply", *flags)
            return
        except CommandError:
            if attempt == 0:
                raise
            time.sleep(RETRY_SECONDS)


def admit(machine: Machine, kind: str) -> list[str]:
    """Admits the servers of one kind from every machine, and returns their cards.

    It approves them in batches. One by one, 3,000 would take over ten minutes.
    """
    first, *others = machine.stewards()
    leader = (machine.folder / "leader").read_text()
    houses = {
        card: house
        for place in {it.place for it in machine.fleet}
        for line in machine.take(place, f"{kind}{place}").read_text().splitlines()
        for card, house in [line.split()]
    }
    while not houses.keys() <= present(first):
        queue = json.loads(run("steward", "queue", "--dir", first, "--json"))
        for house in HOUSES:
            waiting = [it for it in queue if houses.get(it["card"]) == house]
            if numbers := [it["number"] for it in waiting if not it["is_in_force"]]:
                run("steward", "approve", "--dir", first, "--house", house, *numbers)
        time.sleep(RETRY_SECONDS)
        # The others may not have heard of the approval yet.
        for it in others:
            with suppress(CommandError):
                run("steward", "second", "--dir", it, "--yes", leader)
    return list(houses)


def present(steward: Path) -> set[str]:
    servers = json.loads(steward_status(steward, "--all", "--json"))["servers"]
    return {it["card"] for it in servers if it["standing"] == "present"}


def enlist(machine: Machine) -> None:
    """Saves the network file as old.toml, and then replaces the forerunners."""
    admit(machine, "early")
    former = admit(machine, "former")
    # The stewards swap their lists meanwhile.
    time.sleep(5)
    old = machine.folder / "earlier.toml"
    run("steward", "export", "--dir", machine.stewards()[0], "--output", old)
    admit(machine, "late")
    for it in machine.stewards() if former else ():
        run("steward", "revoke", "--dir", it, *former)
    machine.offer("old.toml", old.read_text())


def volunteer(machine: Machine, args: argparse.Namespace) -> None:
    """Starts this machine's servers. Once the forerunners are revoked, half are killed and half
    frozen, so that some of their addresses refuse connections and others say nothing."""
    machine.take(0, "first.toml")
    kinds = {
        "early": [it for it in machine.servers() if not is_late(it, args.replace)],
        "former": machine.forerunners(args.replace),
        "late": [it for it in machine.servers() if is_late(it, args.replace)],
    }
    for kind, servers in kinds.items():
        cards = in_parallel(functools.partial(create, machine, args), servers)
        machine.offer(f"{kind}{machine.place}", "\n".join(cards))
    for servers in kinds.values():
        for server in servers:
            apply(machine, server)
    machine.take(0, "old.toml")
    for it in kinds["former"]:
        is_frozen = it.number // args.replace % 2 == 1
        send(machine.home(it), signal.SIGSTOP if is_frozen else signal.SIGKILL)


def open_network(machine: Machine, seeds: int) -> None:
    """Issues the pass and stores the seeds, once enough servers have heard the roster."""
    first, *others = machine.stewards()
    network, secret = machine.folder / "exported.toml", machine.folder / "issued.pass"
    issued = run(
        "steward", "pass", "issue", "--unlimited", "--dir", first, "--output", secret
    )
    for it in others:
        run("steward", "pass", "accept", "--dir", it, issued.strip())

    def seed(count: int) -> None:
        files = ["--network", network, "--pass", secret]
        run("steward", "seed", "--dir", first, "--count", count, *files)

    for attempt in reversed(range(10)):
        time.sleep(5)
        try:
            run("steward", "export", "--dir", first, "--output", network)
            in_parallel(seed, [-(-seeds // SEEDERS)] * SEEDERS)
            break
        except CommandError as error:
            print(error, flush=True)
            if attempt == 0:
                raise
    machine.offer("publish.pass", secret.read_text())
    machine.offer("network.toml", network.read_text())


def up(machine: Machine, args: argparse.Namespace) -> None:
    """Ends with network.toml, old.toml and publish.pass in every machine's folder."""
    for it in ("servers", "stewards"):
        (machine.folder / it).mkdir(parents=True)
    with machine.swapping():
        if machine.place == 0:
            found(machine, args.grace, args.capacity)
            enlist(machine)
            open_network(machine, args.seeds)
        elif machine.servers():
            volunteer(machine, args)
        for name in ("old.toml", "network.toml", "publish.pass"):
            machine.take(0, name)
        if machine.place == 0:
            time.sleep(10)


def fail_tenth(machine: Machine, at: int, houses: bool = False) -> dict[Server, bool]:
    """Every machine draws the same tenth of the fleet, or of each house, to `fail`."""
    groups = [[it for it in machine.fleet if it.house == name] for name in HOUSES]
    draw = random.Random(at)
    victims = [
        victim
        for group in (groups if houses else [machine.fleet])
        for victim in draw.sample(group, round(len(group) / 10))
    ]
    return fail(machine, at, victims)


def fail(machine: Machine, at: int, victims: list[Server]) -> dict[Server, bool]:
    """At that time, kills or freezes this machine's victims. Returns whether each is frozen."""
    mine = {
        victim: turn % 2 == 1
        for turn, victim in enumerate(victims)
        if victim.place == machine.place
    }
    time.sleep(max(0, at - time.time()))
    for victim, is_frozen in mine.items():
        send(machine.home(victim), signal.SIGSTOP if is_frozen else signal.SIGKILL)
    return mine


def raid_once(machine: Machine, at: int, seconds: float) -> dict[Server, bool]:
    """Fails a tenth as `fail_tenth` does, and brings them back after `seconds`."""
    victims = fail_tenth(machine, at)
    time.sleep(seconds)
    for victim, is_frozen in victims.items():
        if is_frozen:
            send(machine.home(victim), signal.SIGCONT)
        else:
            start("server", machine.home(victim))
    return victims


def raid(machine: Machine, args: argparse.Namespace) -> None:
    for at in args.at:
        raid_once(machine, at, args.seconds)


def down(machine: Machine, _: argparse.Namespace) -> None:
    servers = [*machine.servers(), *machine.forerunners(1)]
    for it in [*map(machine.home, servers), *machine.stewards()]:
        send(it, signal.SIGKILL)


def restart(machine: Machine, args: argparse.Namespace) -> None:
    down(machine, args)
    time.sleep(1)
    for server in machine.servers():
        start("server", machine.home(server))
    for it in machine.stewards():
        start("steward", it)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Machine.add_options(parser)
    verbs = parser.add_subparsers(required=True)
    options = {it: verbs.add_parser(it.__name__) for it in (up, raid, down, restart)}
    for verb, it in options.items():
        it.set_defaults(verb=verb)
    options[up].add_argument("--capacity", default="256MiB")
    options[up].add_argument("--cache", default="256MiB")
    options[up].add_argument("--bandwidth", default="1Gbit/s")
    options[up].add_argument("--grace", default="5m")
    options[up].add_argument("--seeds", type=int, default=16)
    options[up].add_argument("--threads", type=int, help="in each of a server's pools")
    options[up].add_argument(
        "--replace",
        type=int,
        default=0,
        metavar="N",
        help="every Nth server takes another's place after old.toml is saved",
    )
    options[raid].add_argument("at", type=int, nargs="+", help="Unix times")
    options[raid].add_argument("--seconds", type=float, required=True)
    args = parser.parse_args()
    args.verb(Machine.of(args), args)


if __name__ == "__main__":
    main()
