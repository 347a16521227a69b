#!/usr/bin/env python3
"""Times publishing with a reporter's pass against one with no limit, on real processes.

The two take turns, on new random files, and every file is fetched and compared.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

CASES = [
    ("reader", 10_000),
    ("desk", 10_000),
    ("desk", 1_000_000),
    ("newsroom", 30_000_000),
]


def run(program: str, *words: str | Path, text: str = "") -> str:
    """Runs the program, and returns what it printed."""
    done = subprocess.run(
        [program, *words], input=text, capture_output=True, text=True, check=False
    )
    if done.returncode:
        raise SystemExit(done.stderr)
    return done.stdout


def timed_publish(program: str, home: Path, checker: Path, size: int) -> float:
    """Publishes a new file of `size` bytes, checks it, and returns the seconds that it took."""
    file, copy = home.with_suffix(".file"), home.with_suffix(".copy")
    file.write_bytes(os.urandom(size))
    start = time.monotonic()
    key = run(program, "publish", "--yes", "--home", home, file)
    seconds = time.monotonic() - start
    run(program, "fetch", "--home", checker, "--output", copy, text=key)
    if copy.read_bytes() != file.read_bytes():
        raise SystemExit("a file came back changed")
    copy.unlink()
    return seconds


def measure(program: str, root: Path, repeats: int) -> None:
    """Prints a line for each case, and the time to draw a large allowance."""
    net = root / "net"

    def start(name: str, lane: str, allowance: str | None) -> Path:
        home, secret = root / name, net / "publish.pass"
        if allowance:
            secret = home.with_suffix(".pass")
            run(
                program,
                "testnet",
                "pass",
                "--dir",
                net,
                "--allowance",
                allowance,
                "--output",
                secret,
            )
        flags: list[str | Path] = ["--network", net / "network.toml", "--pass", secret]
        run(program, "client", "start", "--home", home, "--lane", lane, *flags)
        while allowance and status(home) != "drawn":
            time.sleep(0.2)
        return home

    def status(home: Path) -> str:
        return str(
            json.loads(run(program, "client", "allowance", "--json", "--home", home))[
                "supply"
            ]
        )

    checker = start("checker", "newsroom", None)
    for index, (lane, size) in enumerate(CASES):
        allowance = f"{(repeats + 1) * (size // 500_000 + 2) * 512}KiB"
        homes = [
            start(f"free{index}", lane, None),
            start(f"paid{index}", lane, allowance),
        ]
        times: list[list[float]] = [[], []]
        for _ in range(repeats):
            # Time for both to download the next randomizers.
            time.sleep(45 if lane == "reader" else 3)
            for home, own in zip(homes, times, strict=True):
                own.append(timed_publish(program, home, checker, size))
        free, paid = (statistics.median(own) for own in times)
        ranges = [
            f"{statistics.median(own):.2f} s ({min(own):.2f} to {max(own):.2f})"
            for own in times
        ]
        print(
            f"{lane}, {size} bytes: {ranges[0]}, with tokens {ranges[1]}: {paid / free - 1:+.1%}",
            flush=True,
        )
        for home in homes:
            run(program, "client", "stop", "--home", home)
    began = time.monotonic()
    start("video", "newsroom", "4GiB")
    print(f"drawing 4 GiB on newsroom: {time.monotonic() - began:.0f} s")


def main() -> None:
    """Starts a network, measures, and ends everything."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/lanternshelf")
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder)
        run(
            args.program,
            "testnet",
            "up",
            "--dir",
            root / "net",
            "--servers",
            "30",
            "--capacity",
            "160MiB",
        )
        try:
            measure(args.program, root, args.repeats)
        finally:
            for settings in root.glob("*/client.toml"):
                run(args.program, "client", "stop", "--home", settings.parent)
            run(args.program, "testnet", "down", "--dir", root / "net")


if __name__ == "__main__":
    main()
