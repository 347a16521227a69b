"""Silences the clients' line, for a script that runs inside `wide_area`."""

from __future__ import annotations

import subprocess
import time

OLD_ADDRESS, NEW_ADDRESS = "127.0.0.1", "127.0.0.2"
# For what comes back out of `wide_area`'s device. A browser still reaches its page and its driver.
RULES = [
    f"from {OLD_ADDRESS} to {OLD_ADDRESS} lookup local",
    f"from {OLD_ADDRESS} blackhole",
    f"to {OLD_ADDRESS} blackhole",
]


def ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


def drop_out(seconds: float) -> None:
    """The line loses everything, and comes back with a new address. No connection is told."""
    # Anywhere else this fails, before a rule could touch the machine's own network.
    ip(f"route change 127.0.0.0/8 dev wide src {OLD_ADDRESS} table 100")
    for rule in RULES:
        ip(f"rule add pref 0 iif wide {rule}")
    time.sleep(seconds)
    ip(f"route change 127.0.0.0/8 dev wide src {NEW_ADDRESS} table 100")
