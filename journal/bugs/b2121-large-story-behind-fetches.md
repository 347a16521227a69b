# B2121: in a visit on `pocket`, fetches kept out a story of 300 kB

**Found by** the model that restored the check in `feeds::twins` that the busy twin gets a story.

**How it shows.** Beside three endless fetches, none of 12 new stories is ready after 610 s. On `reader` all are.

**Cause.** [K27](k27-stories-behind-fetches.md) gives news a share only if the steady lane carries it in 30 s, which is 120 kB here. The visit would carry 550 kB.

**Fix.** Whether news gets a share is judged by the lane of the circuit that would bring it. Ranks stay as they are, so nothing has to change when a visit ends, which we had feared.

That was not enough for the twin. Its 12 stories took turns at the tails, and each had 131 to 262 kB when the visit ended. In a visit, stories of equal rank now go one after another, and 7 are ready.

Seconds from the edition to one story, on four seeds in the simulator:

| Visitor | Story | Beside three endless fetches, before | After | Slowest small fetch meanwhile, before | After |
|---|---|---|---|---|---|
| `pocket` | 300 kB | Over 150 | 36 to 59 | 6.5 | 6.5 to 10.7 |
| `pocket` | 500 kB | Over 150 | 59 to 77 | 6.8 | 6.4 to 12.6 |
| `reader` | 3 MB | Over 150 | 15 to 17 | 6.4 | 3.0 |
| `reader` | 10 MB | Over 150 | 53 to 56 | 6.4 | 3.0 |

The small fetches are of 50 kB and 1 MiB, a second apart, in runs of their own. On `reader` they are not comparable, since before the fix they went on into a slower step of the visit.

**Cost.** While such a story comes, fetches have one of the visit's two tails. On `pocket`, one of them took twice as long.

**What is left** is [B2523](b2523-long-story-behind-fetches.md).

**Tests.** `feeds::visits::so_does_a_story_that_only_the_visit_…`. `feeds::twins` demands a story on `pocket` again.
