# B2306: one interrupted post and a fork were enough for B2120

**Found by** a model tester of the fix for B1843, on real processes.

**How it showed.** A post was interrupted in one home, and confirmed as 2 from another. An outage gave a second entry that number, and the first home's repeat printed 3.

**Cause, fix and tests** are those of [B2120](b2120-two-stranded-posts.md). The tester's script printed 3 from both homes on `5a290093`. With the fix the first home is refused, the other prints 2, and followers list it as 2.

The tester also noted that B1241's refusal narrows FEED3, even after a plain restart. That is [B2521](b2521-repeat-is-refused.md).
