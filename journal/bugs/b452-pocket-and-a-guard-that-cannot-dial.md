# B452: on `pocket`, guards that cannot dial out cost a fetch over a minute

**Found by** the simulator, on seed 1000711947, and by a model tester.

**How it showed.** A guard could connect to nobody, and a fetch of 16 KB took 60.8 s.

**Cause.** A client blames a guard only when every path has failed twice, which takes about 30 s on `pocket`. It then judged the next guards in turn, for 15 s or more each.

**Fix.** When a guard's last onward link or dial fails, it dials eight servers and the stewards (`relay/outreach.rs`). If none answers in 5 s, it hangs up on its clients and takes no more until one does. Couriers already did so (B44).

| The client's first guards cannot dial, at 40 to 240 ms | Before | Now |
|---|---|---|
| 1 of 12 servers | 10 to 39 s | 10 to 22 s |
| 3 of 30 | 14 of 32 fetches failed | 16 to 32 s |
| 6 of 60 | 29 of 32 failed | 30 to 51 s, in 31 runs |

**Wrong guess.** That the bug had gone, since one such guard alone cost only 35 s.

**Cost.** A guard whose own line is out takes clients up to 5 s later when it returns. Guards on 0.6 still keep their clients waiting.

**Tests.** `guard_changes::b452_nor_do_a_tenth_…`.
