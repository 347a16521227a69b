"""The runs that one machine can record by itself."""

from __future__ import annotations

import os
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import product
from pathlib import Path
from statistics import fmean

from testnet import Network, in_parallel, network, run

from history import calm, evidence, holds, stalls
from history.ambush import AMBUSHES, Ambusher
from history.judge import HEALING_SECONDS_MAX, SIEGE_ONLY, all_but, repaired
from history.load import PASSES, Job, Load, pass_path, running
from history.mix import Mix
from history.nemesis import STEWARDS, Nemesis
from history.nodes import TestNodes, favour
from history.record import GRACE_SECONDS, STRIPE_BYTES, Recorder, read
from history.siege import Siege
from history.tap import Tap
from history.timeline import GUARDS, Timeline, house_of
from history.visits import Visitor

CALM_SECONDS = 6
# A raid on more servers than this fills a machine of 32 cores.
EASY_SERVERS_MAX = 1000
SETTLING_SECONDS_MAX, QUIET_SECONDS, RUNNABLE_MAX = 240, 6, 100
CROWD_SERVERS, CROWD_GUARDS, CROWD_FACTOR = 12, 4, 10
SIEGE_CAPACITY, SIEGE_REST_SECONDS, SIEGE_BYTES = "70MiB", 30, 20_000_000
# Spare copies need over 27 holders.
SPARES_SERVERS, SPARES_CAPACITY = 60, "16MiB"
PLAN_BYTES, PLAN_VISITORS, PLAN_KILLS, PLAN_KILL_SECONDS = 4 * 10**12, 20, 8, 15
RETURNS_GRACE_SECONDS, RETURNS_STAY_SECONDS = 6, 4
# Before each visit.
RETURNS_AWAY_SECONDS = [0, 1, 7.5, 16, *[1] * 9]


@contextmanager
def stage(
    record: Recorder,
    promises: list[str],
    servers: int,
    *options: object,
    grace: int = GRACE_SECONDS,
    zones: int = 0,
) -> Iterator[tuple[Network, Load]]:
    options += ("--zones", zones) * bool(zones)
    with (
        stalls.watched(record),
        network(servers, *options, "--grace", f"{grace}s") as net,
    ):
        holders = [it for it in range(servers) if house_of(str(it)) != GUARDS]
        slots = [it["holder_slots"] for it in net.metrics(holders)]
        record.note(
            "plan",
            servers=servers,
            slots=fmean(slots),
            slots_of=dict(zip(map(str, holders), slots, strict=True)),
            grace=grace,
            zones=zones,
            promises=promises,
            load=os.getloadavg(),
        )
        load = Load(record, net.dir, net.folder)
        net.cleanup.callback(load.dismiss)
        with running(
            partial(evidence.read_after_keys, record, net.dir, load.documents)
        ):
            yield net, load
        load.read_back()
        evidence.note_stripes(record, net.dir, load.documents)
        evidence.read_disks(record, net.dir, "last")
        evidence.seize(record, net.dir)


def await_idle_processors() -> None:
    quiet = 0
    for _ in range(SETTLING_SECONDS_MAX):
        time.sleep(1)
        runnable = Path("/proc/loadavg").read_text().split()[3].partition("/")[0]
        quiet = quiet + 1 if int(runnable) < RUNNABLE_MAX else 0
        if quiet == QUIET_SECONDS:
            return


def favour_all_but_servers(nodes: TestNodes, load: Load, stop: threading.Event) -> None:
    """A steward, a client and this script would each get only one server's share of the machine."""
    stewards: list[Callable[[], int]] = [
        partial(nodes.pid, "stewards", it) for it in STEWARDS
    ]
    while not stop.wait(1):
        clients: list[Callable[[], int]] = [it.pid for it in list(load.clients)]
        for pid in [os.getpid, *stewards, *clients]:
            with suppress(OSError, RuntimeError, ValueError):
                favour(pid())


def issue_passes(net: Network, names: Iterable[str] = PASSES) -> None:
    def issue(name: str, stripes: int) -> None:
        terms = [
            "--allowance",
            stripes * STRIPE_BYTES,
            "--output",
            pass_path(net.dir, name),
        ]
        run("testnet", "pass", "--dir", net.dir, *terms)

    (net.dir / "passes").mkdir()
    for name in names:
        issue(name, PASSES[name])
    # At a network's first pass all holders take their seats.
    await_idle_processors()


def tabs(net: Network, load: Load, browsers: list[str]) -> list[Job]:
    if not browsers:
        return []
    # Only this needs Selenium.
    from history.tabs import reader

    return [reader(net, load, it) for it in browsers]


def raids(
    record: Recorder,
    servers: int,
    capacity: str,
    spread: int,
    kinds: list[str],
    count: int,
    lanes: list[str],
    browsers: list[str],
    *,
    has_twins: bool,
) -> None:
    """Raids under load, then a blackout as a key is returned, then a loss with no reader."""
    promises = all_but(*SIEGE_ONLY, *["R7"] * (not has_twins))
    options = "--capacity", capacity, "--spread", spread
    with stage(record, promises, servers, *options) as (net, load):
        nodes = TestNodes(net.dir, servers)
        if servers > EASY_SERVERS_MAX:
            job = partial(favour_all_but_servers, nodes, load)
            net.cleanup.enter_context(running(job))
        if "fill" in kinds:
            nodes.give_disks(net.cleanup)
        issue_passes(net)
        readers = tabs(net, load, browsers)
        mix = Mix(load, lanes, rest_seconds=3, has_twins=has_twins)
        mix.jobs += readers
        nemesis = Nemesis(record, nodes)
        nemesis.back_up()
        with mix.running():
            for raid in range(count):
                time.sleep(CALM_SECONDS)
                guards = random.sample(mix.guards(), 3)
                spared = set(map(nodes.index_at, mix.spared()))
                # To be starved by its neighbours would be a fault of the twins' guard too.
                for index in spared:
                    nodes.favour(index)
                nemesis.raid(raid, kinds, list(map(nodes.index_at, guards)), spared)
                evidence.read_disks(record, net.dir, f"raid {raid}")
            mix.await_twins()
            load.publish(mix.authors[0])
            nemesis.start("kill", "servers", list(range(servers)))
            nemesis.start("kill", "stewards", STEWARDS)
            evidence.read_disks(record, net.dir, "blackout")
            nemesis.end("kill", "servers", list(range(servers)))
            nemesis.end("kill", "stewards", STEWARDS)
            time.sleep(2 * CALM_SECONDS)
        evidence.note_stripes(record, net.dir, load.documents)
        nemesis.start("kill", "servers", random.sample(range(servers), servers // 10))
        await_repair(record, net)
        mix.feeds.catch_up()


def await_repair(record: Recorder, net: Network) -> None:
    lost = time.monotonic()
    while (waited := time.monotonic() - lost) < HEALING_SECONDS_MAX:
        time.sleep(max(CALM_SECONDS, waited / 10))
        evidence.read_disks(record, net.dir, f"{waited:.0f} s after the loss")
        if not repaired(Timeline(read([record.path]))).breaches:
            return


def ambush(record: Recorder, servers: int, lanes: list[str]) -> None:
    """Faults under load, each aimed at a new file's holders just after its key."""
    promises = all_but(*SIEGE_ONLY, "R7")
    with stage(record, promises, servers, "--capacity", "140MiB") as (net, load):
        issue_passes(net)
        mix = Mix(load, lanes, rest_seconds=3, has_twins=False)
        ambusher = Ambusher(record, net, load)
        with mix.running():
            for fault in AMBUSHES:
                ambusher.spring(fault)
        evidence.note_stripes(record, net.dir, load.documents)
        await_repair(record, net)
        mix.feeds.catch_up()


def siege(
    record: Recorder, servers: int, zones: int, lanes: list[str], browsers: list[str]
) -> None:
    """Under load, stewards are restored, the fleet grows, two raids are aimed and a zone is lost."""
    options = "--capacity", SIEGE_CAPACITY
    with stage(record, all_but("R7"), servers, *options, zones=zones) as (net, load):
        issue_passes(net)
        readers = tabs(net, load, browsers)
        mix = Mix(load, lanes, rest_seconds=10, has_twins=False)
        mix.jobs += readers
        fleet = Siege(net, load, zones)
        with mix.running():
            for index in STEWARDS:
                fleet.restore_steward(index)
            fleet.add_servers(servers // 5, SIEGE_CAPACITY)
            for stripe, kind in enumerate(["freeze", "kill"]):
                fleet.aim(kind, stripe)
                time.sleep(SIEGE_REST_SECONDS)
            fleet.add_steward()
            time.sleep(SIEGE_REST_SECONDS)
            evidence.read_disks(record, net.dir, "before the zone is lost")
            frozen = fleet.lose_zone()
            load.publish(mix.authors[0], SIEGE_BYTES)
            time.sleep(4 * SIEGE_REST_SECONDS)
        evidence.note_stripes(record, net.dir, load.documents)
        await_repair(record, net)
        fleet.nodes.act("kill", "servers", frozen)
        mix.feeds.catch_up()


def crowd(record: Recorder, clients_max: int) -> None:
    """Ten times more clients than the guards admit arrive, while some are reading."""
    promises = ["P1", "P2", "P3", "P5", "P6", "P7", "R8", "R10", "R15", "R21"]
    room, options = CROWD_GUARDS * clients_max, ["--clients-max", clients_max]
    with stage(record, promises, CROWD_SERVERS, *options) as (net, load):
        author = load.join_unlimited()
        in_parallel(lambda _: load.publish(author, 400_000), range(8))
        load.dismiss()
        evidence.read_disks(record, net.dir, "first")
        readers = in_parallel(load.must_join, ["reader", "desk"] * (room // 4))
        evidence.note_memory(record, net.dir)

        def arrive(count: int, *, has_room: bool) -> None:
            with ThreadPoolExecutor(count) as pool:
                list(
                    pool.map(
                        lambda _: load.join("reader", has_room=has_room), range(count)
                    )
                )

        with running(*map(load.reader, readers), Tap(load).watch):
            until = time.monotonic() + 60
            while time.monotonic() < until:
                arrive(CROWD_FACTOR * room, has_room=False)
        load.dismiss()
        arrive(room, has_room=True)
        in_parallel(lambda it: load.fetch(it, load.choose(it.lane)), load.clients)
        evidence.note_memory(record, net.dir)
        load.dismiss()


def returns(record: Recorder) -> None:
    """Homes come back again and again, and each time have a visit. Half are killed, not stopped."""
    promises, grace = ["P2", "P3", "R8", "R21", "R23"], RETURNS_GRACE_SECONDS
    with stage(record, promises, CROWD_SERVERS, grace=grace) as (_, load):
        load.publish(load.join_unlimited(), 10_000)
        load.dismiss()

        def visit(lane: str, is_crash: bool) -> None:
            visitor = Visitor(load, lane)
            for away in RETURNS_AWAY_SECONDS:
                time.sleep(away)
                if client := visitor.arrive():
                    load.fetch(client, load.documents[0])
                    time.sleep(RETURNS_STAY_SECONDS)
                    load.leave(client, is_crash=is_crash)

        with running(Tap(load).watch):
            homes = product(["reader", "pocket"], [False, True])
            in_parallel(lambda it: visit(*it), homes)


def held(record: Recorder, *, is_whole: bool) -> None:
    """Clients hold `field`, with fetches and publishes that meet its marks."""
    promises = ["P1", "P2", "R15", "R21", "R24", "HOLDS"]
    with stage(record, promises, CROWD_SERVERS) as (net, load):
        issue_passes(net, ["small"])
        holds.hold(load, is_whole=is_whole)


def quiet(record: Recorder) -> None:
    """Pictures are cleaned and stories opened. Then the disks fill, and every server restarts."""
    promises = ["P1", "P2", "P5", "R15", "R21", "R20", "CLEAN", "SPARES"]
    options = "--capacity", SPARES_CAPACITY
    with stage(record, promises, SPARES_SERVERS, *options) as (net, load):
        author = load.join_unlimited()
        calm.publish_cleaned(load, author)
        calm.open_stories(net, load, author)
        calm.read_spares(record, net, "a few files")
        calm.fill(load)
        calm.read_spares(record, net, "full")
        net.restart_all()
        calm.read_spares(record, net, "restarted")


def plans(record: Recorder) -> None:
    """Visitors ask servers on monthly plans for all they can get. Two servers are killed again and again."""
    calm.enter_own_network()
    promises = ["P1", "P2", "P5", "R15", "PLANS"]
    with stage(record, promises, CROWD_SERVERS) as (net, load):
        author = load.join_unlimited()
        in_parallel(lambda _: load.publish(author, 400_000), range(8))
        load.dismiss()
        calm.give_plans(record, net, PLAN_BYTES)
        with running(partial(calm.read_bills, record)):
            lanes = ["reader"] * PLAN_VISITORS
            joined = in_parallel(partial(load.join, is_fast=True), lanes)
            with running(*(load.reader(it) for it in joined if it)):
                for _ in range(PLAN_KILLS):
                    time.sleep(PLAN_KILL_SECONDS)
                    net.fault("kill", [1, 2])
                    net.fault("restart", [1, 2])
        load.dismiss()
        calm.end_plans(net)
