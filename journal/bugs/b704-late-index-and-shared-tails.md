# B704, B705: a late index, and a tail with a feed and a key

## B705: one tail carried a followed feed and a pasted key

Its courier could link the two. A visit has only two tails since its feed legs went, and the test's demand had gone with them.
A tail now carries only what the dispatcher first sends on it. The new test in `feeds::lone_courier` has readers who really fetch, and fails without that.

| Option | Finding |
|---|---|
| Feeds keep to the steady circuits | Their 16 middles would give the guard away, and five couriers would see all follows |
| First come, first served | Feeds could hold both tails, and a key would wait up to 4 s, or 12 on `pocket`. A long fetch would keep news out |
| Feeds get a tail's last 2 s or so, or one whole slow tail | Ten feeds' stories took 120 s on `pocket`, against a limit of 110 |
| **Its second half, or one whole slow tail. Waiting news gets the next tail** | 88 s, and 25 s on `reader`. Both include a hold of 20 s |

The tails still share a middle, so couriers that work together can link them.

## B704: `pocket` showed a stale feed as up to date

An index counted for five minutes, to allow for wrong clocks, and on a narrow link its successor waited behind the news. The simulator gave 101 s with 15 posts a minute. Real processes had given five minutes, which we did not reproduce.

- The index's changes and seals now go before titles. They are a thirtieth of the size, and tell the reader what to look up.
- A feed is unconfirmed 90 s after the last newer index came, by the client's own timer.

A late index causes no lookup before the five minutes are up, since a lookup shows a follow. A guard that passes indexes on ever more slowly can still use those five minutes.
