#!/usr/bin/env python3
"""Records a real network under faults, and judges the record. docs/promises.md explains it.

Needs `cargo build --release --bins --example witness`. LANTERNSHELF and WITNESS name other
builds. Networks and clients live under TMPDIR. Exits with 1 if a promise is broken.
"""

from __future__ import annotations

import argparse
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from history import cases, evidence, record
from history.judge import PROMISES, judge
from history.load import Load, running
from history.nemesis import VERBS, names
from history.record import Recorder
from history.timeline import SEED_STRIPES
from testnet import PROGRAM, run

LANES = ["reader"] * 6 + ["desk"] * 3 + ["newsroom"]
CASES = ("raids", "ambush", "crowd")
BREACHES_SHOWN = 8


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, meaning: str) -> argparse.ArgumentParser:
        it = commands.add_parser(name, help=meaning)
        it.add_argument("record", type=Path)
        return it

    it = command("raids", "record and judge a test network under faults")
    it.add_argument("--servers", type=int, default=300)
    it.add_argument("--capacity", default="16MiB")
    it.add_argument("--faults", nargs="+", choices=VERBS, default=list(VERBS))
    it.add_argument("--raids", type=int, default=5)
    it.add_argument("--lanes", nargs="+", default=LANES, help="one for each reader")
    it = command("ambush", "record and judge faults aimed at a new file's holders")
    it.add_argument("--servers", type=int, default=60)
    it = command("crowd", "record and judge ten times more clients than fit")
    it.add_argument("--clients-max", type=int, default=5)
    it = command("judge", "judge one record, or several machines' together")
    it.add_argument("more", nargs="*", type=Path)

    it = commands.add_parser("start", help="start this machine's servers and stewards")
    it.add_argument("network", type=Path, help="a folder made by `witness found`")
    it = command("load", "seed a network on other machines, load it, and read it back")
    it.add_argument("network", type=Path)
    it.add_argument("--servers", type=int, required=True)
    it.add_argument("--seconds", type=float, required=True)
    it.add_argument("--lanes", nargs="+", default=LANES, help="one for each reader")
    it = command("note", "note a fault just before it starts, or its end just after")
    it.add_argument("what", help="any name for the fault, or `mend`")
    it.add_argument("servers", nargs="+", type=int)
    it = command("read", "read this machine's disks")
    it.add_argument("network", type=Path)
    it.add_argument("round", help="the same name on every machine")
    it.add_argument("--seize", action="store_true", help="also take logs and search")
    return parser.parse_args()


def start_nodes(network: Path) -> None:
    for role in ["server", "steward"]:
        for folder in network.glob(f"{role}s/*"):
            with (folder / f"{role}.log").open("a") as log:
                command = [PROGRAM, role, "run", "--dir", str(folder)]
                subprocess.Popen(command, stdout=log, stderr=log)


def load_remote(recorder: Recorder, args: argparse.Namespace) -> None:
    recorder.note("plan", servers=args.servers, promises=list(PROMISES))
    files = ["--network", args.network / "network.toml"]
    files += ["--pass", args.network / "publish.pass"]
    run("steward", "seed", "--count", SEED_STRIPES, *files)
    with tempfile.TemporaryDirectory() as folder:
        load = Load(recorder, args.network, Path(folder))
        try:
            with running(*load.mixed(args.lanes, rest_seconds=0.5)):
                time.sleep(args.seconds)
            load.dismiss()
            load.read_back()
            evidence.note_stripes(recorder, args.network, load.documents)
        finally:
            load.dismiss()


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
        return start_nodes(args.network)
    recorder = Recorder(args.record)
    if args.command in CASES and args.record.exists():
        sys.exit(f"{args.record} exists. Name a new file for the record")
    match args.command:
        case "raids":
            faults = args.faults, args.raids
            cases.raids(recorder, args.servers, args.capacity, *faults, args.lanes)
        case "ambush":
            cases.ambush(recorder, args.servers, LANES)
        case "crowd":
            cases.crowd(recorder, args.clients_max)
        case "load":
            load_remote(recorder, args)
        case "note":
            kind = "mend" if args.what == "mend" else "fault"
            recorder.note(kind, what=args.what, **names("servers", args.servers))
        case "read":
            evidence.read_disks(recorder, args.network, args.round)
            if args.seize:
                evidence.seize(recorder, args.network)
    if args.command in (*CASES, "judge"):
        sys.exit(not report([args.record, *vars(args).get("more", [])]))


if __name__ == "__main__":
    main()
