# Spreading clients over uneven servers, with room for a failure

**Problem.** Paths ignored bandwidth, so a 50 Mbit/s server drew as many clients as one of 1 Gbit/s. And guards admitted until they were full:
when one of four failed, 42 of 111 admitted readers had no service a minute later.

**Draws.** They must stay the same when a server goes silent (R9), which rules out exact proportional sampling. Guards are ranked by an exponential
race, which is exact for the first place. Paths divide the hash by the weight, which is close for the first six. Among equal servers both give
version 0.2's order, so no home changes guard on upgrading. Neighbours stay unweighted: a small middle would otherwise get two or three guards,
and one large one could fill it.

**The reserve.** Only a guard can tell a newcomer from a client whose guard failed. We first planned a reserve on every server, with a flag on `Run`.
But timers move admitted circuits about, each move frees room for a newcomer, and the fleet creeps up to full. So guards keep the reserve for
all houses, worked out from the roster.

**What failed**, in the simulator (`cargo test -p shelf-sim --test capacity`): 30 servers whose ports differ twentyfold, filled to 80%, and then a
tenth down. Everyone kept a circuit in each row.

| | Readers with both circuits 10, 20, 30 and 40 s later, of 236 |
|---|---|
| Weights and the reserve | 236, 234, 230, 227 |
| And paths that had no room are avoided | 236, 235, 231, 228 |
| **And a spare is probed before it replaces a circuit** | 236, 235, 232, 235 |

Six different middles out of ten cannot follow such weights, so small ones fill. The timer then gave up a working circuit for one that was refused.
The same test showed that a fast lane lost a circuit at its next change whenever its guard had become three quarters full.
