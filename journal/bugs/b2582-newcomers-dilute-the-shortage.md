# B2582: large empty holders hid missing copies from `steward status`

**Found by** a tester of [B2421's fix](b2421-status-passes-during-repair.md), a model, on real processes. Status passed while a third of the blocks lacked a copy.

**Cause.** Each holder's share counted by its ring points. B2341 was the same mistake, in the same function.

**Fix.** A holder says how many blocks it has, and its share counts by those.

**Test.** `safety::tests::b2582_…`.
