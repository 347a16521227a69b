# B5067: the slowest steady fetch in a raid has several seconds added (open)

**Found by** a model tester, with `bench`. It had 4.4, 8.3 and 1.9 s added, where 0.7 had 2.5 to 3.4.

**0.8 is no worse than 0.7.** The worst of 1,200 fetches is one draw from a long tail. These runs had 26,000 each, in turn, on a busy machine: `bench --servers 60 --clients 800 --fetches 14000 --files 40 --size-min 14KB --size-max 200KB`.

| Added wait, three runs | 0.7 | 0.8 |
|---|---|---|
| p99.9, s | 1.5, 2.9, 1.5 | 1.6, 1.9, 1.4 |
| Worst, s | 6.5, 3.8, 4.1 | 5.9, 3.9, 3.7 |
| Fetches over 2 s | 17, 66, 7 | 17, 16, 8 |
| Of those, in the first of five raids | 0, 0, 0 | 0, 0, 0 |

The 8.3 s did not come again.

**Cause.** None of those 131 fetches met a run's first raid. The benchmark raids again 5 s after the last victims have come back, and a client's reserves are not whole by then.
A link with four working legs leaves a failed path alone for over 30 s (`REBUILD_WITH_ENOUGH`), and a lost guard is dialled again after up to 8 s.

A build that noted each slow fetch's paths every 50 ms showed, for 13 fetches with 1.9 to 3.4 s added:

- Three had no circuit for about 1.5 to 2 s after their guard failed. Those raids took three or four of the twenty guards.
- Three ran on one circuit for 3 s or so, until another leg was built.
- Most others changed legs or tails once or twice, and some kept a frozen hop for over a second, as a link with no spare does.

That build did not count spares or warm links, so their lack is inferred.

**To try.** Rebuild a failed path sooner while a link has only two spares, or as soon as any other leg has failed. A handshake takes room from cells, and the times of orders are scored in the threat model's games, so that needs those games. It was not tried.

**Test.** None. The target of 3 s is missed, and the promise of 60 s is kept.
