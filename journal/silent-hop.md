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
