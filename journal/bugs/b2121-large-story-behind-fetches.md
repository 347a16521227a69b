# B2121: in a visit on `pocket`, fetches keep out a story of 300 kB (open)

**Found by** the model that restored the check in `feeds::twins` that the busy twin gets a story.

**How it shows.** Beside three endless fetches, none of 12 new stories is ready after 610 s. On `reader` all are.

**Cause.** [K27](k27-stories-behind-fetches.md) gives news a share only if the steady lane carries it in 30 s, which is 120 kB here. The visit would carry 550 kB.

**Not tried.** Ranking by the visit's rate. Ranks would have to change when the visit ends, and a pasted key would lose one of its two tails more often.

**Test.** `feeds::twins::known_bug_b2121_…`.
