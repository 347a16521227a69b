"""Prints what a client's links carried in the idle and the busy windows of recorded runs."""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

seen = defaultdict(list)
for path in sys.argv[1:]:
    view = json.loads(Path(path).read_text())[0]
    for window, row in zip(view["windows"], view["features"]):
        up = row["up size mean"] * row["up size count"]
        for name, count in [("all links", row["bytes"]), ("busiest link, up", up)]:
            seen[view["lane"], name, window["activity"]].append(count)
for key, counts in sorted(seen.items()):
    low, median, high = np.percentile(counts, [1, 50, 99])
    spread = f"median {median:.0f}, 1% {low:.0f}, 99% {high:.0f}"
    print(f"{', '.join(key)}: mean {np.mean(counts):.0f} bytes, {spread}")
