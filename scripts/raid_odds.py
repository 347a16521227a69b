#!/usr/bin/env python3
"""Models one greedy strike of 300 servers, of 3,000, on a file's spare copies.

Spies give no copy and keep none, and the raider knows the timetable. It looks through all of the
file's stripes for those with the fewest copies left, and takes their public holders.
Prints how often a file is hidden. It runs none of the real code, and takes a few minutes.
"""

from __future__ import annotations

import math
from dataclasses import dataclass

import numpy as np

HOLDERS = 2000
TAKEN = 300
COLUMNS = 24
FATAL_COLUMNS = 9
STACK_BYTES = 512 * 1024
# For each size of file, how many trials.
TRIALS = {100_000: 3000, 100_000_000: 1000, 4_000_000_000: 300}
SPIES = 0, 150
# The share of the slots that keepers leave empty.
EMPTY = 1 / 128


@dataclass(frozen=True)
class Fleet:
    name: str
    # The share of the slots that saved blocks took before any loss.
    fill: float
    # The share of the holders that have gone, and whose blocks repair has replaced.
    lost: float = 0
    # How many rounds have been given since.
    fresh_rounds: int = 0

    def rounds(self) -> list[tuple[float, float]]:
        """Newest first: the share of the ring that has room for it, and the share not lost."""
        saved = self.fill / (1 - self.lost)
        room = (1 - EMPTY - saved) / (saved / 3)
        rounds = []
        for alive in [1.0] * self.fresh_rounds + [1 - self.lost] * 3:
            share = min(1, max(0, room / alive))
            rounds.append((share, alive))
            room -= share * alive
        return rounds


FLEETS = [
    Fleet("40% full", 0.40),
    Fleet("55% full", 0.55),
    Fleet("60% full", 0.60),
    Fleet("40%, 200 holders lost, timetable alone", 0.40, 0.10),
    Fleet("40%, 200 holders lost, a round ahead", 0.40, 0.10, 1),
    Fleet("55%, 200 holders lost, timetable alone", 0.55, 0.10),
    Fleet("55%, 200 holders lost, a round ahead", 0.55, 0.10, 1),
    Fleet("55%, 300 holders lost, timetable alone", 0.55, 0.15),
    Fleet("55%, 300 holders lost, a round ahead", 0.55, 0.15, 1),
]


def is_hidden(fleet: Fleet, size: int, spies: int, rng: np.random.Generator) -> bool:
    """The holders with the lowest numbers are the spies."""
    shape = 3 * math.ceil(size / STACK_BYTES), COLUMNS
    holders = rng.integers(HOLDERS, size=(*shape, 3))
    position = rng.random(shape)
    keepers, are_kept = [], []
    # For each column, the chance that no copy outlasts the strike, as the raider sees it.
    chance = np.ones(shape)
    for number, (share, alive) in enumerate(fleet.rounds()):
        keeper = rng.integers(HOLDERS, size=shape)
        is_honest = (holders[..., number % 3] >= spies) & (keeper >= spies)
        may_be_kept = is_honest & (position < share)
        keepers.append(keeper)
        are_kept.append(may_be_kept & (rng.random(shape) < alive))
        dies = 1 - alive * (HOLDERS - TAKEN) / (HOLDERS - spies)
        chance *= np.where(may_be_kept, dies, 1)

    taken = np.arange(HOLDERS) < spies
    for stripe in np.argsort(-chance.sum(axis=1))[:TAKEN]:
        # Past these, a column is better spent on the next stripe.
        worth = np.sort(chance[stripe])[-FATAL_COLUMNS] / 2
        for column in np.argsort(-chance[stripe]):
            more = np.unique(holders[stripe, column])
            fits = taken.sum() + (~taken[more]).sum() <= TAKEN
            if fits and chance[stripe, column] >= worth:
                taken[more] = True
        if taken.sum() > TAKEN - 3:
            break

    is_gone = taken[holders].all(axis=2)
    for keeper, is_kept in zip(keepers, are_kept, strict=True):
        is_gone &= ~is_kept | taken[keeper]
    return bool((np.asarray(is_gone).sum(axis=1) >= FATAL_COLUMNS).any())


def main() -> None:
    rng = np.random.default_rng(1)
    print("100 KB / 100 MB / 4 GB, with", " and ".join(map(str, SPIES)), "spies")
    for fleet in FLEETS:
        cells = []
        for spies in SPIES:
            shares = [
                sum(is_hidden(fleet, size, spies, rng) for _ in range(trials)) / trials
                for size, trials in TRIALS.items()
            ]
            cells.append(" / ".join(f"{100 * it:.1f}" for it in shares) + "%")
        print(f"|{fleet.name}|{'|'.join(cells)}|", flush=True)


if __name__ == "__main__":
    main()
