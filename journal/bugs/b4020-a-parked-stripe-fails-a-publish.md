# B4020: on a far network, a parked stripe failed the publish

**Found by** `seeds replay 20800100104` on 8356e046. A courier and two friends among 30 servers park one stripe of each upload, and links have delays of 20 to 120 ms. Three publishes of three failed after about 70 s, with "too few servers gave receipts". No key was given, and nothing was lost.

**Cause.** The liar's own seal is never seconded, as [intended](../second-seals.md), so the client asks an honest courier. That one offers each parked block to one holder after another. Each asks the network, hears the friends deny the block, and refuses.
Only after it has reached the friends can the courier offer the block again with their receipts. Here its 8 s were always over before that, and each try begins anew.

The client heard "unreachable", which says nothing about the stripe. It uploads again only after "not found", so it gave up.

**Fix.** If six holders have refused a block as unknown and 7 s are over, the courier says "not found". It already did so for "full", and a search that runs out of holders gives the same answer. The client is unchanged: it uploads the stripe again through another courier, which is free.

Simulated, with 30 servers and three publishes of 10 KB on `desk` for each seed:

| One-way delay | Seeds | Parked uploads | Keys before | Keys after | Seconds after |
|---|---|---|---|---|---|
| 20 to 120 ms | 5 | 6 before, 5 after | 4 | 5 | 74 to 80 |
| The same, with 30 ms of jitter | 4 | 6 | 0 | 6 | 81 to 91 |
| 70 to 120 ms | 4 | 12 | 0 | 12 | 77 to 94 |
| 120 to 170 ms | 4 | 12 | 0 | 12 | 82 to 102 |

In 51 honest runs on far networks, 10% to 75% of 30 or 60 servers lost power at the first seal. The new rule never applied, and no stripe went up twice.

**Other options.**

| Option | Why not |
|---|---|
| The client uploads again if the courier that stored a stripe brings over eight moved columns, and cannot have them seconded | It worked on the seed, in 80 to 85 s. But an outage looks the same to the client, which could upload three times and name the wrong reason |
| The same, for "unreachable" alone | Not run. That is just what an outage says |
| Ask all candidates for their receipts at once, when a holder refuses a block | Not run. Friends that serve the block but sign only for their own courier would still use up the time. It might save the second upload |

**What remains.**

- The client spends its minute of patience before it uploads again, since the liar's answers keep the refusals from coming four in a row.
- A pipe cannot be read again, so its publish still fails, now with "publish it again".
- With about half of the servers down, six honest holders can fail to find a block's other copies. A search that then lasts 7 s would say "not found". Such outages already gave that answer in some runs.

**Tests.** `gangs::b4020_a_parked_stripe_fails_no_publish_on_a_far_network` fails without the fix.
