#!/usr/bin/env python3
"""Records a real network under faults, and judges the record. history/README.md explains it.

Needs `cargo build --release --bins --example evidence`. LANTERNSHELF and EVIDENCE name other
builds. Networks and clients live under TMPDIR. Exits with 1 if a promise is broken.
"""

from __future__ import annotations

import argparse
import signal
import sys
from pathlib import Path

from history import cases, evidence, machines, plants, record, stalls
from history.judge import judge
from history.nemesis import RAIDS, VERBS, names
from history.nodes import Nodes
from history.record import Recorder

LANES = ["pocket"] + ["reader"] * 5 + ["desk"] * 3 + ["newsroom"]
CASES = ("raids", "ambush", "siege", "crowd", "returns", "holds", "quiet", "plans")
BREACHES_SHOWN = 8


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, meaning: str) -> argparse.ArgumentParser:
        it = commands.add_parser(name, help=meaning)
        it.add_argument("record", type=Path)
        return it

    def browsers(it: argparse.ArgumentParser) -> None:
        meaning = "also read at the site. Run the check through .ci/browsers"
        choices = ["chromium", "firefox"]
        it.add_argument(
            "--browsers", nargs="+", choices=choices, default=[], help=meaning
        )

    it = command("raids", "record and judge a test network under faults")
    it.add_argument("--servers", type=int, default=300)
    it.add_argument("--capacity", default="24MiB")
    it.add_argument("--spread", type=int, default=4, help="how many times disks differ")
    it.add_argument("--faults", nargs="+", choices=VERBS, default=list(VERBS))
    it.add_argument("--raids", type=int, default=len(RAIDS))
    it.add_argument("--lanes", nargs="+", default=LANES, help="one for each reader")
    it.add_argument(
        "--no-twins", action="store_true", help="leave out R7, which takes ten minutes"
    )
    browsers(it)
    it = command("siege", "record and judge growth, aimed raids and the loss of a zone")
    it.add_argument("--servers", type=int, default=90)
    it.add_argument("--zones", type=int, default=3, help="under 5 adds 15 minutes")
    browsers(it)
    it = command("ambush", "record and judge faults aimed at a new file's holders")
    it.add_argument("--servers", type=int, default=60)
    it = command("crowd", "record and judge ten times more clients than fit")
    it.add_argument("--clients-max", type=int, default=5)
    command("returns", "record and judge homes that come back again and again")
    it = command("holds", "record and judge clients that hold the field lane")
    it.add_argument("--whole", action="store_true", help="wait an hour, for its end")
    command("quiet", "record and judge cleaning, opened stories and spare copies")
    command("plans", "record and judge servers on monthly plans")
    it = command("judge", "judge one record, or several machines' together")
    it.add_argument("more", nargs="*", type=Path)
    command("plant", "doctor a real record, to see that the judge catches each error")

    it = commands.add_parser("start", help="start this machine's servers and stewards")
    it.add_argument("network", type=Path, help="a folder made by `evidence found`")
    command("watch", "note how busy this machine is, until it is killed")
    it = command("load", "seed a network on other machines, and load it")
    it.add_argument("network", type=Path)
    it.add_argument("--servers", type=int, required=True)
    it.add_argument("--until", type=int, required=True, help="a Unix time")
    it.add_argument("--lanes", nargs="+", default=LANES, help="one for each reader")
    it = command("strike", "do this machine's part of raids on the whole network")
    it.add_argument("network", type=Path)
    it.add_argument("--servers", type=int, required=True)
    it.add_argument("--at", type=int, required=True, help="the same Unix time on all")
    it.add_argument("--raids", type=int, default=len(RAIDS))
    it.add_argument(
        "--spare", nargs="+", type=int, default=[], help="what `spared` prints"
    )
    command("spared", "print the twins' guards, once a load has started its twins")
    it = command("note", "note a fault just before it starts, or its end just after")
    it.add_argument("what", help="any name for the fault, or `mend`")
    it.add_argument("servers", nargs="+", type=int)
    it = command("recall", "follow the feeds of a load afresh, and fetch all its files")
    it.add_argument("network", type=Path)
    it = command("read", "read this machine's disks")
    it.add_argument("network", type=Path)
    it.add_argument("round", help="the same name on every machine")
    it.add_argument("--seize", action="store_true", help="also take logs and search")
    return parser.parse_args()


def report(paths: list[Path]) -> bool:
    verdicts = judge(record.read(paths))
    for name, verdict in verdicts.items():
        word = f"BROKEN {len(verdict.breaches)} times" if verdict.breaches else "kept"
        print(f"{name} {word}: {'; '.join(verdict.figures)}")
        for breach in verdict.breaches[:BREACHES_SHOWN]:
            print(f"    {breach}")
    return not any(verdict.breaches for verdict in verdicts.values())


def main() -> None:
    args = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if args.command == "start":
        return machines.start(args.network)
    recorder = Recorder(args.record)
    if args.command in CASES and args.record.exists():
        sys.exit(f"{args.record} exists. Name a new file for the record")
    match args.command:
        case "raids":
            fleet = args.servers, args.capacity, args.spread
            plan = *fleet, args.faults, args.raids, args.lanes
            cases.raids(recorder, *plan, args.browsers, has_twins=not args.no_twins)
        case "ambush":
            cases.ambush(recorder, args.servers, LANES)
        case "siege":
            cases.siege(recorder, args.servers, args.zones, LANES, args.browsers)
        case "plant":
            sys.exit(not plants.are_caught(args.record))
        case "crowd":
            cases.crowd(recorder, args.clients_max)
        case "returns":
            cases.returns(recorder)
        case "holds":
            cases.held(recorder, is_whole=args.whole)
        case "quiet":
            cases.quiet(recorder)
        case "plans":
            cases.plans(recorder)
        case "watch":
            stalls.watch(args.record)
        case "load":
            machines.load(recorder, args.network, args.servers, args.until, args.lanes)
        case "strike":
            here = Nodes(args.network, args.servers)
            machines.strike(recorder, here, args.at, args.raids, set(args.spare))
        case "spared":
            print(*machines.twins_guards(recorder))
        case "recall":
            machines.recall(recorder, args.network)
        case "note":
            kind = "mend" if args.what == "mend" else "fault"
            recorder.note(kind, what=args.what, **names("servers", args.servers))
        case "read":
            evidence.read_disks(
                recorder, args.network, args.round, machines.SKEW_SECONDS
            )
            if args.seize:
                evidence.seize(recorder, args.network)
    if args.command in (*CASES, "judge"):
        sys.exit(not report([args.record, *vars(args).get("more", [])]))


if __name__ == "__main__":
    main()
