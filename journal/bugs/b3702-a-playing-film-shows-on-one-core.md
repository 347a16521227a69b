# B3702: on one core, a playing film shows in the link's timing (open)

**Found by** `scripts/observer/record_film.py`. Chromium had one core, with no other load meant for it, and decoded 854×480 H.264 in software during a visit's long step.

| Two runs, with 58 idle and 72 busy windows of 2 s | AUC (95%) |
|---|---|
| The client's link | **0.83** (0.75 to 0.90) |
| The same, blurred | 0.81 (0.73 to 0.89) |
| Idle against idle | 0.32 (0.16 to 0.52) |

The limit is 0.55. The feature that tells most is the latest batch of a window. The machine's other cores were overloaded, and no planted control was run. A save was not scored beside it, so fetching and decoding are not told apart.

**Cause.** Not traced. Most likely it is that of [B1752](b1752-a-starved-tab.md), with the browser's own decoder as the rival: the pacer wakes late. A phone decodes in hardware and has more cores, which was not tried.

**Not tried.** A pacer that sends as late when idle, by delays drawn from those of a busy core.
