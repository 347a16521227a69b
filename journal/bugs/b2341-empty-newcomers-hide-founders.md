# B2341: large, empty newcomers hid the founders from `steward status`

**Found by** a model tester of the fix for B2200, on real processes. Six servers grew to 51, two with 64 times the disk. Status passed, and five deaths destroyed both files.

**Cause.** Replies were weighed by ring points, which say nothing of what a newcomer holds.

**Fix.** No holder weighs more than the one with the most left to move. Counts of blocks would be exact, but the reply has only a percentage.

**Test.** `safety::tests::b2341_…`. It fails without the fix.
