# B890: titles are minutes late while the broadcast stalls (open)

**Found by** the history check, on `pocket` under raids.

**How it showed.** Titles came up to 425 s after their edition, where 270 are allowed.

**Cause.** Handshakes and roster updates go before the broadcast, and can leave it no room for minutes. The follower calls the feed unconfirmed after 90 s, but asks nobody until its index is 300 s old.

**Tried.** Once the index is late and circuits work, it vouches for nothing, so each feed is looked up after a random wait. That wait starts anew after an outage, so a lookup does not date the client's return.

In the simulator, a tenth of 60 servers died every 35 s. Eight `pocket` clients followed three feeds, on two seeds.

| 240 titles | Median | Nine in ten | Slowest | Over 270 s |
|---|---|---|---|---|
| Before | 41 and 48 s | 202 and 207 s | 332 s | 3 |
| After | 30 and 36 s | 129 and 142 s | 262 s | 0 |

**Why it was undone.** `feeds::hiding::a_feed_whose_news_waits_for_a_narrow_link_…` then failed: a feed still showed as up to date 91 s after an edition.
By reading, that weakness is older, and the change only moved the timing. An index is late 90 s after it *came*, and on a narrow link it can come well after it was signed. The next try should first count from the signing, by the difference between two indexes' times, which needs no right clock.

It also showed couriers a reader's feeds after a stall of 90 s, in place of 300. And a post 200 s into a stall was still late, since a feed rests once its couriers have been asked.

**Tried again.** While the index was late and circuits worked, each feed was looked up every one to three minutes with no rest, and only on circuits that no story wanted. Eight `pocket` clients followed three feeds, while a tenth of 60 servers died every 35 s.

| 240 titles, two seeds | Median | Nine in ten | Slowest | Over 270 s |
|---|---|---|---|---|
| Before | 25 and 19 s | 166 and 122 s | 294 s | 3 |
| After | 25 and 19 s | 139 and 121 s | 294 s | 2 |

That is too little for showing more follows, so it was not kept. Such a lookup waits for the last quarter of a circuit, which on `pocket` lasts up to 124 s.
The first test passed with it, since it stalled the broadcast by hand, on `desk`. Counting from the signing is still untried.

**Turned down.** A share of the batch for the broadcast: it would slow the mending of paths, which fetches wait for.

**Test.** `feeds::hiding::known_bug_b890_…` now has a client on `pocket`, one of whose middles is always down, and another every 35 s. It demands 184 s, which is a minute and the longest turn.

| Another middle dies every | Slowest of three titles, on four seeds |
|---|---|
| 10 s | 1 to 3 s |
| 20 s | 45 to 47 s |
| **35 s** | 192 to 258 s, with the feed unconfirmed |

Why faster raids do less harm was not traced.
