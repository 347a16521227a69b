# When a courier gives up on a holder

**Problem.** A frozen holder accepts requests and says nothing. With a tenth of the fleet frozen, one block in ten
is first asked of one, and a stack needs three blocks. Waiting long sets the p99 of every fetch. Giving up early
multiplies the load just when the network is slow.

**Method.** Simulated time, one courier, real holders, no circuits:
`cargo test -p shelf-sim courier::reads:: -- --nocapture`. *Frozen*: 480 reads, 96 at a time, from the moment
that 6 of 60 servers freeze. *Slow*: 960 reads, 200 at a time, from the moment that every disk of 30 starts to take
0 to 600 ms. One seed each. Times are rounded up to the courier's 20 ms step.

| Design | Frozen, 2 ms round trips: p99, worst, requests | Frozen, 80 ms | Slow: requests |
|---|---|---|---|
| Fixed hedge of 30 ms | 40 ms, 80 ms, 638 | 1,120 ms, 2,260 ms, 1,190 | 1,670 |
| Fixed hedge of 250 ms | 520 ms, 520 ms, 663 | 760 ms, 760 ms, 668 | 1,680 |
| Adaptive, judged by silence alone (98b4167) | 60 ms, 80 ms, 709 | 440 ms, 580 ms, 717 | 3,723 |
| Adaptive with pings, no budget | 40 ms, 60 ms, 629 | 260 ms, 520 ms, 642 | 2,150 |
| **Adaptive with pings and a budget** (7a02e53) | **40 ms, 60 ms, 629** | **260 ms, 520 ms, 642** | **1,586** |

The fixed hedges and "no budget" were one-line changes to `courier/pace.rs` on top of the last row, and were not
committed. 7a02e53 replaced the third row. No fixed value suits both networks, so the hedge follows the 90th
percentile of recent requests.

**Wrong guesses.**

- I thought that a budget alone would stop storms. It did not: 3.9 requests a read on slow disks. Holders that had
  been silent for a few hedges were skipped as lost, which led straight to a rebuild of some 18 requests, outside the
  budget. Silence cannot tell a slow disk from a frozen process. A ping can, because it touches no disk. Now a hedge
  also pings, and a rebuild starts only when the first choices ignore that too. Writes use the same test, which
  let me drop their separate timing estimate; with disks taking up to 500 ms they leave 864 copies for 864 wanted.
- I first searched all ten ranks while rebuilding. Those 14 requests almost never find anything. Moving them behind
  the rebuild took the 80 ms case from 726 requests to 642.
- A full connection first refused calls. On three servers one burst of seals sends hundreds of calls to one holder,
  and the refusals looked like faults. Calls now wait their turn.

**A failing read.** A search of every allowed server for every column would be 720 requests for a made-up name. A stripe
that can be rebuilt lacks at most 8 columns, so a rebuild tries 9 at their first choices and goes on only if one
exists. That costs a real rebuild one round trip, and holds a vain search to 57 small requests a stripe.

**Not built: sealing in batches.** In a profile of the courier house during a 100 MiB publish, Ed25519 was the largest
cost, about a fifth of the samples. A seal checks 72 receipts, and putting its calls in one frame would save none of those.
Calls that are queued together already share a write. One signature for many blocks would help, but changes the receipt.

**What remains.** A holder that answers pings and withholds blocks costs a hedge each time, and up to 1 s if the other first
choice is lost too. With a tenth frozen, the 1% of blocks that need a rebuild add about a fifth to the holders' load.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Reading

The courier checks each block against its proof, and stops at the first step that yields it. Placement names the servers.

1. The three rightful holders, one after another, from a random one.
2. The first three fallbacks.
3. A rebuild from 16 other columns. Nine are tried first; if none exists, the rebuild ends.
4. The other fallbacks.

A step ends when its holders say no, or after the **hedge**: a wait that follows recent reply times, up to 1.2 s. Silent holders and recent cheats are
asked late. Hedges draw on a budget, so that slowness does not multiply the load. A rebuilt block is written back to each rightful holder that lacks it and grants a `Claim` (R13).

### When an answer is bad

| Event | What the client does |
|---|---|
| A refusal | asks another courier at once, then backs off from 50 ms to 2 s |
| Bytes that fail their hash | asks one courier at a time. Once it has the right bytes, it ends the circuit of the courier that alone sent wrong ones. After 16 wrong answers with several senders, it drops all the senders of the next |
| Nobody sends the right bytes | drops nobody, since the file may be at fault |
| A randomizer is missing, inconsistent or not random | picks another |
| A courier's picks fail 3 times while the other's work | drops it |
| A write is told "full" or "bad pass" 4 times in a row | fails at once |
| 60 s without a byte, or without verified progress | fails, with the latest cause. That includes "not found", which no server can prove (R5) |

### Bounds

Every queue has a bound (R11). These are the ones that a caller meets:

| What | Bound | Past it |
|---|---|---|
| Connections from one peer | 16, each unused for up to 180 s | closed |
| Calls in flight on a connection | 256 | they wait their turn |
| Calls being answered, counting each 64 KiB of a large one | 512 a peer, or 8 when the server is crowded | "busy" |
| One peer's work on a holder's disk | 16 reads, 16 confirmations, 2 offers and 128 writes at once | it waits behind its own calls |
| One peer's claims | 64 in 8 s | refused |
| An ignored ping, or a blocked write | 15 s | closed |
| Errands at one courier | 4,096 reads, 64 stores, 512 seals, 32 proposals, 64 draws and 512 others | `Busy` |
