# B5061: over 50 fetches at once got a fraction of a visit

**Found by** a model tester, on real processes. 200 files of 100 KB took 304 s in place of 74.

**Cause.** The lane's window was divided among all flows, down to 4 KiB each, and a slice could be a third of that. Each slice costs a request of 106 bytes, and an uplink has room for one or a few in each tick.
4 KiB is a tenth of `reader`'s window, but under a hundredth of `sprint`'s. So on a visit the uplink set the pace, and requests that had not left when a tail ended were made again.

**Fix.** The window is cut into ten shares at most, on every lane. Further fetches take turns, as they already did on `reader`, where nothing changes.

| In the simulator, seconds | Before | After | At the step's rate |
|---|--:|--:|--:|
| 200 of 100 KB on `jog` | 290 | 74 | 70 |
| 60 of 500 KB on `jog`, with round trips of 80 ms | 275 | 111 | 105 |
| 250 of 100 KB on `sprint`, likewise | 136 | 44 | 42 |
| 600 of 30 KB on `jog`, likewise | Not run | 77 | 63 |

**Cost.** None was measured. A small fetch still gets the first turn.

**Test.** `visits::busy_clients::b5061_…`, which failed without the fix.
