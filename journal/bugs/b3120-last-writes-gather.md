# B3120: a small, nearly full fleet's last writes gather on few holders (open)

**Found by** the test of `safety` against brute force.

**How it shows.** Publishes go on until up to 60% of the ring is full. The limit is meant to leave no tenth with every copy of over 6.4% of the new blocks. In 22 fleets of 30 to 40 servers, with the smallest holders full, the worst tenth had 4.3 to 13.8%, and 19 were over the limit. Six to thirteen holders were open.

**Cause.** `Tenth::full_ring_percent_max` takes the cube root of the exposure for the tenth's share of the ring. That is too low for three or four servers, since no holder takes two copies. It also assumes that both houses fill alike, and one fleet had a single open middle.

**Weight.** At 13.8%, that tenth destroys 3 in 1,000 of the stripes that are written at that moment, by calculation. Receipts refuse a stripe that the *largest* tenth could destroy, which covers some of them. No file was seen lost.

**Next.** Walk the holders in the order in which they fill, and stop where the bound's own formula, on those still open, passes the limit. That says "full" earlier in small fleets, so measure it against PUB10. It was kept out of a refactoring that had to change no behaviour.

**Test.** `safety::brute_force::known_bug_b3120_…`.
