# B1862: one new or empty keeper let a token pay again

**Found by** a model, as what the fix for B1284 left.

**How it showed.** A token's 24 keepers were away. One returned with an empty disk, or was revoked, and witnesses signed for a second stripe.

**Cause.** B1284's rule asked whether a keeper was present, and not whether it knew anything. Catching up counted any three operators, or a minute of trying.

**Fix** (`spread/gap.rs`). That rule is deleted. A holder that starts or joins a group's keepers has a gap, and signs nothing. Comparing with an eighth of the keepers closes it, if they have none themselves. Where all start afresh, it must have compared with six of the best 24 admitted holders. Asking for 18 caused [B2320](b2320-gap-never-closes.md). It counts answers, because the roster lags by a grace period.

**Not chosen.** Asking for most of the 24 at every payment would stop 58% of groups with half of the holders gone. A flag on the disk is stale in a keeper that was off (B2026).

**Cost.** Call 166, and comparisons with all 23 others while a gap lasts. By calculation one group in 55,000 waits with half of the holders lost at once, and 11% with four fifths. If all holders restart together, or the first pass is granted, one in 180,000 waits with a third away, and 0.3% with half. Revoking those ends it. A keeper on 0.6 counts as having no gap.

**Tests.** `seats::keepers`. [B2140](b2140-most-keepers-forget.md) remains.
