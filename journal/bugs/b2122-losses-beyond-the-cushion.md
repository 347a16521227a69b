# B2122: a long loss still shows at the guard (open)

**Found by** the model that fixed [B800](b800-lost-packets-mark-a-visit.md), by calculation.

**How it shows.** A cell that is later than the usher's cushion leaves a gap. The spies' game delays every loss as a round trip of 80 ms would, so it has no figure for longer ones.

**Not tried.** A deeper cushion. Each further 100 ms adds about 0.2 s to a fetch of 1 MiB.

**Test.** `relay::cushion::tests::known_bug_b2122_…`.
