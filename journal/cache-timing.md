# A cache that cannot be timed

**Problem.** Couriers must cache, or a popular randomizer swamps its two holders. But a guard that knows a file's key could
run a client of its own, read the file through each courier, and take the reply times to mean that someone has just read it (R10).

| Option | Cost | What is left |
|---|---|---|
| Answer hits at once | none | Everything |
| Give every reply one fixed delay | It must cover a rebuild, 520 ms at 80 ms round trips, on every read | Loads that are slower still |
| Delay each hit by the time that its own load took (until 2823ae2) | one usual load | Any change in the network since that load |
| Cache only blocks that are read often | A small cache cost busy readers 240 KB a second ([cost-per-reader.md](cost-per-reader.md)) | A spy can read a block up to the threshold, and see whether another reader tips it over |
| **Ask the holder on a hit too, for a reply without the block** | a small call for each hit ([read-cost.md](read-cost.md)) | The block's transfer must be mimicked |

The first, third and last were measured. The others were rejected on reasoning.

## The measurement

`cargo test --release -p shelf-sim privacy::cache:: -- --ignored --nocapture`. A spy reads 48 blocks that someone did or did not
just read, and then polls them, on links of 10 to 50 ms with 15 ms of jitter. It has seven scores, and a logistic regression over them that
is scored on seeds it was not fitted to. Each setting has 8 seeds of 400 trials, so an AUC is good to ±0.02. Under 0.5 means that hits
were slower. I worked with seeds 1 to 18, and the last column is from 101 to 108 (`FIRST_SEED=101`). A plain cache scores over 0.9.

| Setting | Replay (92fc3a9): the single score furthest from 0.5 / trained | Ask anyway |
|---|---|---|
| 1 to 25 s later | 0.45 / **0.55** | 0.47 / 0.51 |
| The same with 1% loss | **0.44** / **0.61** | 0.48 / 0.50 |
| 0 to 1 s later | 0.49 / 0.52 | 0.51 / 0.47 |
| At the same time | 0.53 / 0.51 | 0.48 / 0.51 |
| The spy freezes a holder | **0.98** / **0.99** | 0.47 / 0.51 |
| It freezes two, which forces rebuilds | **1.00** / **1.00** | 0.52 / 0.48 |
| It slows a holder's disk | **0.97** / **0.98** | 0.52 / 0.51 |
| An idle courier among 30 servers; 6 blocks | **0.60** / **0.75** | 0.49 / 0.48 |
| Connections of 100 Mbit/s | **0.36** / **0.66** | 0.47 / 0.50 |
| 20 Mbit/s | not run | 0.52 / 0.50 |
| 20 Mbit/s, and one block in 20 stalls for 200 ms | **0.41** / **0.65** | 0.45 / **0.62** |

The narrow links of the replay column ran before their delays were rounded to the simulator's whole milliseconds.

## The causes

- **A replayed time is an old draw of the network's state.** The slowest reply leaned only when some blocks had expired (0.45 after 1 to 25 s,
  0.49 within a second), which fits the larger of two draws being larger. A spy who changes that state does not need statistics.
  So the cache now sits below the search, in the call to one holder. Hedges, rebuilds and write-backs run as they would for a miss.
- **The table of connections is a cache too.** A read opened connections, and the next reader saved their handshakes. With the new
  cache alone, the idle courier scored 0.86 / 0.90. On a large fleet nearly every connection is idle, so this would have been the main leak.
  A courier now keeps 4 holders connected for each of its circuits, busy or idle. Keeping all of them always is simpler, but by
  calculation 1,000 servers with no readers would hold 222,000 connections.

## Mimicking a transfer

A courier times each block from its first byte to its last, below TLS, and a hit waits for one of its holder's last 16 such times.
Without a limit on bandwidth every version looked perfect, so the narrow settings decided this part.

| Trained AUC, seeds 1 to 8 | 100 Mbit/s | 20 Mbit/s with stalls |
|---|---|---|
| Each hit waits for one sample | 0.72 | 1.00 |
| Hits queue, as blocks would on the connection | 0.56 | 0.84 |
| Hedged loads run to their end, or stalls are never sampled; replies that piled up behind another are not samples | 0.52 | 0.71 |
| The connection decides what piled up, since tasks see replies out of order | 0.55 | 0.74 |
| **Only a holder's least time keeps the queue busy; stalls overlap** | 0.53 | 0.62 |

These were steps towards 2823ae2 and have no commits of their own. The delays were rounded between the second row and the third; before
that, the third scored 0.57 at 100 Mbit/s.

A block stays for 60 s from its last use. The exponential lifetime is gone: a spy's poll now renews the entry, and so erases the date that
it was looking for.

## The other connections

A courier with fewer circuits than a quarter of the holders left most connections to be opened by reads. I had listed that as a remainder, at the 0.90 of
an idle courier among 30 servers. But it is how a young network runs, and among 300 servers it was worse.

| Trained AUC, one circuit among 300 servers | 6 blocks, within 1 s | Within 25 s, 1% loss | At once | 48 blocks, a holder frozen |
|---|---|---|---|---|
| 64 holders kept connected, and nothing else | 0.97 | 0.96 | 0.94 | 1.00 |
| **A read also waits as long as its connection took to open (b7fec49)** | 0.52 | 0.51 | 0.49 | 0.55 |

Replaying an old time failed for blocks, and works here, because the first reader and every later one get the same draw. The 0.55 comes from the packet that
goes ahead of a connection's first call, and sometimes holds it up: with that packet's jitter taken out of the simulator it is 0.51. TLS sends such a packet
whatever we do, so I left it.

It costs two round trips, on sparse networks only. With 60 readers among 300 servers, 80 ms and 0.5% loss (`raid_wait`, 12 seeds), the added wait near a raid went from
0.87 to 0.99 s at the median and from 2.31 to 2.48 s at p99. Closing each connection after its read would cost as much, and a real handshake too.

- My first version replayed any handshake in full. One that had taken seconds, during a cut, would then have failed every read until the connection closed.
  The wait now ends when the search would ask someone else.
- It also slowed three of the courier's tests, whose couriers have no circuits. Rather than change them I kept 64 holders connected at the least, which spares every
  fleet of under 100 servers the wait.

## What remains

- **Lossy, narrow links**, at 0.62. My guess is that a few samples for each holder make stalls come in clumps. Drawing on other
  holders' samples should help here, where all links are alike, and harm where they are not, so I left it.
- **A holder's page cache.** A second read of a block spares it a seek, whatever the courier does. That is nothing on an SSD beside
  the 20 ms step, and may show on a spinning disk. The simulator has no page cache: its slow disk stands for one whose queue is full.
- **A holder that is already frozen** is found out by the first read that meets it, and skipped by the next. That shows that some block of that holder was wanted.
- **A holder** sees whether it was asked for the block or only about it, and it now hears of every read. It never sees a client.
- The courier's own port is not modelled, and nothing here was measured on real sockets.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### What reply times show

Readers share a cache (`cache` in `server.toml`), which keeps a block for 60 s from its last use. Timing it should not show what others read (R10), so:

- For a cached block the courier runs the same search with `Has` in place of `Get`, and then waits as long as a recent block took to arrive.
- After 6 hits a block is popular, and its holders are asked only once a minute. Ten times the readers of one story then make under twice the calls.
- Reply times are rounded up to a multiple of 20 ms, and `NotFound` takes at least 400 ms.
- A courier keeps a set of holders connected. A read from any other first waits as long as its connection took to open.
