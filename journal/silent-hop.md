# A silent hop: notice quickly, and keep spares

**Problem.** The main figure is the slowest 1% of fetches just after a tenth of the servers fail. A third of readers lose a
circuit in such a raid, a tenth lose their guard, and a frozen server says nothing.

**Options.** Documents of 10 to 30 KB, `lanternshelf bench --servers 30 --clients 200 --size-max 30KB --fetches 4000`, three
alternating runs on a quiet 8-core machine.

| Design | Added wait p50, s | p99, s | Worst, s |
|---|---|---|---|
| **Each byte on one circuit; replace a circuit after 400 ms of silence** | 0.24 to 0.25 | 0.81 to 0.88 | 2.57 to 2.90 |
| A memo on both circuits, first answer wins (`be5576b`, removed in `552f522`) | 0.72 to 0.73 | 1.18 to 1.34 | 2.69 to 4.33 |

Asking twice loses everywhere. The lane is fixed, so two copies each come at half the rate. And the tail is readers who lost
their guard, where both circuits are gone anyway.

**What sets the tail.** At `8220ccf`, `cargo run --release -p shelf-sim --example raid_wait -- 16 0.5 0` followed 960 fetches through a raid
([tail.md](tail.md) goes further):

| The raid hit | Share | Added wait p50 / p99, s |
|---|---|---|
| nothing | 59% | 0.22 / 0.41 |
| one circuit | 31% | 0.61 / 0.85 |
| both circuits | 2% | 0.99 / 1.19 |
| the guard | 8% | 0.98 / 2.35 |

So the slowest 1% are double failures, and the design is aimed at those.

- **Two warm guards, not one.** With one, the guard and its stand-in both fail for 1.3% of readers (calculated), who would then
  wait for two handshakes on a 2 KiB/s uplink. That alone would have decided the p99.
- **Relays report a silent neighbour**, so the client already knows which spares are dead when it needs one.
- **A warm link must have been heard from after the active one went quiet**, or the client would pick a frozen stand-in and wait twice.
- **Reads are cut to the byte** so that both circuits finish together. Whole blocks would idle half the lane for up to 2 s.
- **Silence is counted in the listener's own ticks**, so a paused or overloaded process blames nobody.

**What failed.** All found by the simulator.

1. A client that distrusted a lying courier barred its paths, could starve its link, and changed guard: a change on the link that
   only a fetching client made. Distrust now acts only when a spare is ready.
2. Only cover counted against a courier, so one could drop a chosen read while another flow kept the circuit full. The oldest
   errand now has a clock of its own.
3. Both circuits could end at one courier, and publishing needs two.
4. Two bad couriers at once blocked a file until the 30-minute rotation. Reacting would show the guard that the client wants a
   file, and a made-up key could provoke it. So one circuit now moves on every half minute, busy or idle (`bc37dde`). The price
   is that a long fetch meets all six of the link's couriers, and a large upload on `reader` gets half the uplink.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### What a client does

**Guards.** It ranks the admitted guards by a keyed hash of its secret, weighted by bandwidth, and saves the first 8 (16 on `archive`).
A guard leaves that list only when it is revoked. Behind a proxy the client has another secret and another list, gives the proxy different
credentials for each guard, and rounds the list versions that it reports down to a multiple of 64.

**Weights.** A server's weight is its admitted bandwidth. One operator's share of a house is capped at four times the average operator's,
but the cap is never under 2% or, with three operators or more, over half.

**Changing guard.** It is active on the first guard that works, and warm on the next two. A warm guard that answers a ping takes over when a batch is later than the
client's *patience*: twice the longest recent delay, from 0.2 s up to 2.5 s. A slow answer shows that the client's own line paused, so the active guard then gets up to 2 s more.
No further guard is dialled for the first 2 s of a silence. A warm link also takes over when the active one has had no circuit for 1.5 s, or only one for 10 s,
since a client cannot tell failed paths from a guard that refuses them. A better guard gets its place back after a sound minute, or half an hour after it had no room.

**Paths.** The same secret and weights fix six paths through each guard for a day. A failed path is retried later and never drawn again,
so a guard or middle that refuses honest servers gains no new draws. Every link keeps a circuit on each path, and an active link runs two.
A circuit is replaced when its cells are missing for the patience, when it falls 4 s behind two thirds of its rate, and on a timer:

| | `pocket` | `reader` | Faster lanes |
|---|---|---|---|
| The long-lived circuit | 150 to 225 min | 30 to 45 min | 30 to 45 min |
| The short-lived circuit | 90 to 124 s | 12 to 18 s | 24 to 36 s |

The timer first probes a spare, and then drains the old circuit. Two couriers that both withhold a file cost one short life, which on
`pocket` is longer than a transfer waits. A large upload on a slow lane fits only the long-lived circuit, and so gets half the uplink.

**Errands** never affect any of that, with one exception. A courier that is proved wrong by another, or that holds back an answer for 14 s (31 s on `pocket`), loses its circuit
2 to 10 s later, if a spare is ready. Otherwise it gets errands again after about 12 s, and twice as late each further time. A read that has waited through 2 s of cover is asked of another courier instead.
`crates/client/src/carrier/timing.rs` derives all these times from the lane.
