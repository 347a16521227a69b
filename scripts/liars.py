#!/usr/bin/env python3
"""The odds that a lying courier and its friends get a key for a file that they can destroy.

It prints the table in docs/how-it-works/threat-model.md. Servers are alike, each has its own operator,
and a third are in each house. The rule is that of crates/client/src/transfer/publish/panel.rs.
"""

from collections import defaultdict
from math import comb, log2

COLUMNS = 24
COLUMNS_TO_DESTROY = 9
MOVED_COLUMNS_USUAL = 2
LEAD_USUAL = 1
LEAD_IN_DOUBT = 3
ZONES = 3
# An order is not followed further once it is this unlikely to win, even with twice the friends.
NEGLIGIBLE = 1e-9
# Servers, lying couriers (the publisher's own among them), and lying middles.
FLEETS = [
    (120, 1, 3),
    (120, 3, 1),
    (120, 6, 6),
    (120, 11, 1),
    (3000, 50, 50),
    (3000, 99, 1),
    (3000, 150, 150),
    (3000, 299, 1),
]


def wins(honest: int, friends: int, lead: int) -> float:
    """How often the friends get ahead by `lead` in a random order, if every honest server is refused."""
    return comb(friends, lead) / comb(honest + lead, lead)


def wins_among_zones(honest: int, friends: int, lead: int) -> float:
    """The same when the honest are in equal zones, and those of one zone count as one objection."""
    in_zone = honest // ZONES
    won = 0.0
    # The chance of having met so many friends, and so many honest servers of each zone.
    states: dict[tuple[int, tuple[int, ...]], float] = {(0, (0,) * ZONES): 1.0}
    while states:
        following: dict[tuple[int, tuple[int, ...]], float] = defaultdict(float)
        for (sealed, silent), chance in states.items():
            objections = sum(silent) - max(max(silent) - 1, 0)
            behind = objections + lead - sealed
            if behind == 0:
                won += chance
            elif chance * wins(honest, 2 * (friends - sealed), behind) > NEGLIGIBLE:
                left = friends - sealed + ZONES * in_zone - sum(silent)
                following[sealed + 1, silent] += chance * (friends - sealed) / left
                for zone in range(ZONES):
                    more = tuple(
                        sorted(count + (it == zone) for it, count in enumerate(silent))
                    )
                    following[sealed, more] += chance * (in_zone - silent[zone]) / left
        states = following
    return won


def tries(house: int, couriers: int, middles: int, columns: int) -> str:
    """Stripes to try, until one has so many columns whose three rightful holders all lie."""
    third = (couriers + middles - 2) / (2 * house - 2)
    column = couriers / house * middles / house * third
    counts = range(columns, COLUMNS + 1)
    stripe = sum(
        comb(COLUMNS, it) * column**it * (1 - column) ** (COLUMNS - it) for it in counts
    )
    return f"2^{-log2(stripe):.0f}"


def percent(chance: float) -> str:
    return f"{100 * chance:.2g}%" if chance else "0"


def main() -> None:
    print(
        "| Servers | Lying couriers + middles | Wins | Wins, 3 zones | Tries for 7 columns | Wins with it | Tries for 9 |"
    )
    print("|---|---|---|---|---|---|---|")
    for servers, couriers, middles in FLEETS:
        house = servers // 3
        honest = house - couriers
        friends = couriers - 1
        row = [
            f"{servers:,}",
            f"{couriers} + {middles}",
            percent(wins(honest, friends, LEAD_IN_DOUBT)),
            percent(wins_among_zones(honest, friends, LEAD_IN_DOUBT)),
            tries(house, couriers, middles, COLUMNS_TO_DESTROY - MOVED_COLUMNS_USUAL),
            percent(wins(honest, friends, LEAD_USUAL)),
            tries(house, couriers, middles, COLUMNS_TO_DESTROY),
        ]
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
