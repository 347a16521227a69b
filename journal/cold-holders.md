# Dial a block's three holders at once

**Problem.** Among [3,000 servers](where-the-time-goes.md) nearly every read dials its holder, and [keeping all connected](warm-holders.md) collapsed.
A cold read takes four round trips: TCP, TLS, the call, and one more because a block passes TCP's first window. A frozen holder was given up after five to nine. With a twentieth frozen, most documents meet one.

**A courier now dials all three rightful holders together.** It still asks the one that it drew. If that has not shaken hands in half of the old wait, it asks another, whose connection is ready. Holders that miss the whole wait count as deaf, so a rebuild starts sooner.
The price is two more handshakes for each cold read, of about 3 KB and 0.26 ms each. **A calm cold read is no quicker.**

## Measurements

All are simulated, with slow start and round trips of 80 ms. Nothing here ran on real sockets. `courier::cold::cold_reads_among_3000_servers` reads 16 blocks at once, 120 times. A raid kills a twentieth and freezes a twentieth.

| The slowest of the 16, ms: median / p90 / worst | One dial at a time | Ask the quickest (4802933e) | **Ask the drawn one unless it is late (59886d23)** |
|---|---|---|---|
| Calm | 340 / 340 / 420 | 340 / 400 / 420 | 340 / 340 / 420 |
| In a raid | 740 / 820 / 1,760 | 340 / 400 / 1,420 | 540 / 540 / 1,560 |
| Round trips of 10 to 150 ms | 500 / 580 / 580 | 420 / 520 / 560 | 500 / 580 / 580 |
| The same in a raid | 940 / 1,320 / 2,200 | 440 / 520 / 1,380 | 560 / 720 / 1,520 |

Whole visits were measured once, and only with the design that lost (`raid_wait --visit --round-trip-ms 80 --servers 750 --slow-start --seeds 2 --stay 100 --turns 2 --clients 16`).
200 KB went from 1.28 / 2.16 / 3.75 s (median / p90 / p99) to 1.25 / 1.88 / 2.34. Documents went from 1.48 / 3.30 / 5.05 to 1.38 / 3.25 / 5.27, so their p99 showed no gain.

## What reply times show

The [cache's game](cache-timing.md) among 300 servers, with 400 trials for each figure (± 0.06) unless noted.

| Trained AUC; the single score furthest from 0.5 | One dial at a time | The quickest | The drawn one |
|---|---|---|---|
| One circuit | Not run again | 0.47; 0.46 | Not run |
| A holder is frozen | Not run again | 0.54; 0.55 | Not run |
| Slow start, seeds 1 to 4 | 0.54; 0.42 | **0.62**; 0.44 | Not run |
| Slow start, seeds 5 to 8 | 0.57; 0.43 | **0.64; 0.25** | See below |
| The same, with 200 trials (± 0.08) | 0.66; 0.41 | Not run | 0.63; 0.39 |

- **Asking the quickest lost.** Every reader then asks the same holder for a block, and a warm one if there is any. We take the leak to be TCP's window: a connection that has carried a block brings the next a round trip sooner. A random draw thins that out, but [does not end it](bugs/b3660-grown-window.md). We had pushed that design before this setting was scored.
- **An open connection is pinged** while its handshake is replayed. Otherwise a spy could freeze a holder, and see whether the courier still took it for alive. Popular blocks skip the ping.
- **A replayed handshake ends with a packet,** a ping that wants no reply, as a real one does. Without it a first try scored 0.70 (40 trials, ± 0.19).

## The warm set backs off

A holder that stays cold is dialled after 2, 4, 8 and at most 64 s. A courier dials at most 32 a second, where one that reached nobody used to dial 1,000.

## Not built

Gains are calculated.

| Option | Round trips saved | Why not |
|---|---|---|
| TCP Fast Open | 1 | Listeners need root's setting. A cookie shows earlier contact. Without cookies a forged SYN costs a key exchange |
| TLS's early data | 1 | A ticket needs earlier contact, which reply times would show, and the request loses forward secrecy |
| A request sealed to the holder's key | 1, or 3 over UDP | The roster has no post-quantum key to seal to. It can be replayed, and has no forward secrecy |
| A padded handshake, to grow the window | 0 | It reaches 20 segments, and a block has 23 |
| A route with a first window of 24 segments | 1 | It needs root. It would also end the leak, so **try it next** |
| Half a block from each of two holders | Under 1 | A wrong half would name no cheat |
| Through a warm neighbour, in a grid | 2 | Twice the bytes, and one more server sees each read |
