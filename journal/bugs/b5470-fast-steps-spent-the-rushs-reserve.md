# B5470: relays lent fast steps the savings that are kept for a rush

**Found by** a model, in `fleet_month`, after [B5025's fix](../a-rush-on-savings.md). On one seed 22 visitors of a month's rushes could not fetch 20 MB.

**Cause.** A guard lends its faster steps only the top quarter of its purse. An usher, middle or courier lent any circuit all of it. So ordinary visits that a small server sent on could empty the purses that the next rush needed.

**Fix.** Only a circuit on the last step is lent the reserve. In months on three seeds, 0, 0 and 0 could then not fetch 20 MB, against 22, 0 and 0.

**Cost.** A relay whose purse is under three quarters full refuses fast legs beyond its steady rate, and they go to another path. On that seed 0.28% of ordinary visitors lost their visit at some mark, against 0.11%. The other two stayed at 0.07 to 0.09%.

**Test.** `visits::plans::b5470_…`.
