# B891: a fetch in Firefox failed, and one took 70 s (open)

**Found by** [the check of 0.6](../promise-check-0.6.md), at a load of 30 to 190.

| Run again, on `bd16d191` | Fetches | Failed | Slowest |
|---|---|---|---|
| 30 servers, three frozen for 30 s at a time, on cores kept for the test | 90 | 0 | 5.8 s |
| The same, with Firefox sharing one core with eight busy loops | 34 | 0 | 14.6 s |
| `siege`, on five cores that it kept 90% busy | 20 that P3 covers | 0 | 24.7 s added |

In that `siege`, two small fetches took 43 and 46 s while 16 of 108 servers were down. They were not traced. Nor was the first failure, so there is no fix.

**Starved on purpose.** All of Firefox's processes were stopped, and let run for 0.1 s at a time, while it saved 1 MB in a visit.

| Stopped for | No server down | One of 12 paused |
|---|---|---|
| 1 s | 18 s | 22 s |
| 2 s | Over 60 s | Over 60 s |
| 5 s | Over 60 s | Over 60 s |

So starvation alone can pass the minute. That does not prove that it was the cause at first, and no fetch failed outright in that time.

**Test.** `known_bug_b891_…` in `browsing/overload.py`. It takes minutes, so it runs only when named.
