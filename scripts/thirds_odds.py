#!/usr/bin/env python3
"""Models what a raider gains if each spare copy's keeper comes from a known third of the holders.

The raider has the key and a tenth of the servers, half of them spies. It takes the public holders
of the weakest stripes, and spends the rest on the holders that most likely keep their copies.
Prints how often a file is hidden. It runs none of the real code, and takes a few minutes.
"""

from __future__ import annotations

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from raid_odds import COLUMNS, FATAL_COLUMNS, STACK_BYTES, Fleet

SERVERS = 180, 300, 450, 600, 1200, 3000
FLEET = Fleet("55% full", 0.55)
FILE_BYTES = 100_000_000
TRIALS = 300
# The raider tries each number of columns, of the weakest stripe or two.
COLUMNS_STRUCK = 9, 12, 15, 18, 24, 48
GUESSES_AT_ONCE = 4


@dataclass(frozen=True)
class Stripes:
    """A file's weakest stripes. Both arrays go by column, and then by giver."""

    holders: NDArray[np.int64]
    # Whether the copy exists, and no spy has given or kept it.
    is_secret: NDArray[np.bool_]


def weakest(holders: int, spies: int, rng: np.random.Generator) -> Stripes:
    """The holders with the lowest numbers are the spies."""
    shape = 3 * math.ceil(FILE_BYTES / STACK_BYTES), COLUMNS, 3
    givers, keepers = rng.integers(holders, size=(2, *shape))
    has_room = rng.random((*shape[:2], 1)) < [share for share, _ in FLEET.rounds()]
    is_secret = has_room & (givers >= spies) & (keepers >= spies)
    weakness = (0.1 ** is_secret.sum(axis=2)).sum(axis=1)
    best = np.argsort(-weakness)[:2]
    return Stripes(givers[best].reshape(-1, 3), is_secret[best].reshape(-1, 3))


def hidden(
    stripes: Stripes, pools: NDArray[np.bool_], spies: int, struck: int
) -> float:
    """The chance of it. `pools` says for each column and giver who may be the keeper."""
    taken = np.arange(pools.shape[2]) < spies
    is_struck = np.zeros(len(pools), dtype=bool)
    copies = stripes.is_secret[: max(COLUMNS, struck)].sum(axis=1)
    for column in np.argsort(copies, kind="stable")[:struck]:
        more = np.unique(stripes.holders[column])
        if taken.sum() + (~taken[more]).sum() <= 2 * spies:
            taken[more] = is_struck[column] = True
    odds = pools[is_struck] / pools[is_struck].sum(axis=2, keepdims=True)
    is_secret = stripes.is_secret[is_struck]
    while True:
        dies = np.where(is_secret, odds @ taken, 1) + 1e-12
        guesses = min(GUESSES_AT_ONCE, 2 * spies - taken.sum())
        if not guesses:
            break
        worth = is_secret * dies.prod(axis=1, keepdims=True) / dies
        gain = np.where(taken, -1, np.einsum("cg,cgh->h", worth, odds))
        taken[np.argsort(-gain)[:guesses]] = True

    stripe_of, outlasts = np.flatnonzero(is_struck) // COLUMNS, 1.0
    for stripe in np.unique(stripe_of):
        by_count = np.ones(1)
        for chance in dies[stripe_of == stripe].prod(axis=1):
            by_count = np.convolve(by_count, [1 - chance, chance])
        outlasts *= 1 - by_count[FATAL_COLUMNS:].sum()
    return 1 - outlasts


def trial(servers: int, rng: np.random.Generator) -> list[float]:
    """The raider's best chance with free draws, and with thirds that differ for each block."""
    holders, spies = servers * 2 // 3, servers // 20
    stripes = weakest(holders, spies, rng)
    columns = len(stripes.holders)
    free = np.tile(np.arange(holders) >= spies, (columns, 3, 1))
    for column, own in enumerate(stripes.holders):
        free[column][:, own] = False
    third = rng.integers(3, size=(columns, 1, holders))
    thirds = free & (third == np.arange(3).reshape(3, 1))
    # With free draws, a copy is void if an earlier one has the same keeper.
    is_apart = rng.random((columns, 3)) >= np.arange(3) / holders
    colliding = Stripes(stripes.holders, stripes.is_secret & is_apart)
    return [
        max(hidden(it, pools, spies, struck) for struck in COLUMNS_STRUCK)
        for it, pools in [(colliding, free), (stripes, thirds)]
    ]


def main() -> None:
    rng = np.random.default_rng(1)
    print("|Servers|Free draws|Thirds|")
    for servers in SERVERS:
        free, thirds = np.mean([trial(servers, rng) for _ in range(TRIALS)], axis=0)
        print(f"|{servers}|{100 * free:.2g}%|{100 * thirds:.2g}%|", flush=True)


if __name__ == "__main__":
    main()
