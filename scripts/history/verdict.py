"""What a judge says about one promise."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from statistics import median

from history.record import Event


@dataclass
class Verdict:
    # How many things were checked. With none, the promise was not tested.
    checked: int = 0
    figures: list[str] = field(default_factory=list)
    breaches: list[str] = field(default_factory=list)

    def require(self, holds: object, breach: str) -> None:
        self.checked += 1
        if not holds:
            self.breaches.append(breach)


def describe(event: Event) -> str:
    seconds = event["end"] - event["start"]
    what = f"{event['kind']} by {event['client']} at {event['start']:.1f}"
    return f"{what}, for {seconds:.1f} s (error: {event['error']!r})"


def spread(values: list[float]) -> str:
    ordered = sorted(values)
    p99 = ordered[math.ceil(0.99 * len(ordered)) - 1]
    return f"median {median(ordered):.2f}, p99 {p99:.2f}, worst {ordered[-1]:.2f}"
