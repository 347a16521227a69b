# B3120: a small, nearly full fleet's last writes gathered on few holders

**Found by** the test of `safety` against brute force.

**How it shows.** Publishes go on until up to 60% of the ring is full. The limit is meant to leave no tenth with every copy of over 6.4% of the new blocks. In 22 fleets of 30 to 40 servers, with the smallest holders full, the worst tenth had 4.3 to 13.8%, and 19 were over the limit. Six to thirteen holders were open.

**Cause.** `Tenth::full_ring_percent_max` takes the cube root of the exposure for the tenth's share of the ring. That is too low for three or four servers, since no holder takes two copies. It also assumes that both houses fill alike, and one fleet had a single open middle.

**Weight.** At 13.8%, that tenth destroys 3 in 1,000 of the stripes that are written at that moment, by calculation. Receipts refuse a stripe that the *largest* tenth could destroy, which covers some of them. No file was seen lost.

**Fix.** With up to 48 holders, the estimate of the room walks them in the order in which they fill. It stops where the bound's own formula, on those still open, gives a tenth 4% of the new blocks. Holders that did not answer count as open, so a courier cannot make a network look full.

| Limit of the formula | Worst of 22 fleets, by brute force |
|---|---|
| None | 13.8% |
| 5% | 6.9%, by the luck of rings with few points |
| **4%** | Within 6.4% |

**Cost.** An uneven fleet of 30 to 72 servers says "full" earlier. By calculation, equal disks meet the limit of 60% first. The tests of the room and of uneven fleets pass unchanged. How much room an uneven fleet loses was not measured.

**Left.** Larger fleets keep the cube root alone, which brute force cannot check. Writes that skip the estimate, as seeding does, are not stopped.

**Test.** `safety::brute_force::b3120_…`, with its old limit.
