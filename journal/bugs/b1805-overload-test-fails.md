# B1805: an ignored test of overload failed

**Found by** a model, who ran it as the control of an [attempt on B680](b680-aimed-raids.md).

**How it shows.** With 80 readers on 45 servers of 330 KB/s, 31 fetches end within 130 s on c96b95fa. `raids::abuse::searches_do_not_feed_an_overload` demands 72.

**Now** 75 end in time, with no change made for this. [B2062](b2062-reads-moved-between-slow-couriers.md)'s fix came between, and is the likely reason, but we did not bisect.
The test had failed unseen because nothing ran it. It is now one of the slow tests.

**What overload still wastes.** We logged each read at its courier. The fetches need about 1,760 whole reads, of three blocks each.

| Reads | Whole | Cut, to 11 KB on average |
|---|---|---|
| Answered, after 3 s on average | 1,504 | 2,323 |
| Dropped before their answer | 364 | 573 |
| Refused after 5.5 s, mostly with two blocks in hand | about 85 | 215 |

So couriers get nearly three reads for each that is needed. A cut read waits for the same three blocks as a whole one, and another courier loads them again. Hedges (60) and rebuilds (1) do not matter. That waste is not mended.

**The loosened test.** `overload_does_not_feed_itself_with_reads_that_are_asked_twice` again demands 0.45 of the lane, where 86ec1ddc had made it 0.4. It gets 0.46.
