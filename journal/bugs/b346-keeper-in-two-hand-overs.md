# B346: one keeper took part in two hand-overs (partly fixed)

**Found by** the fixer of feeds, a model, with the seeded test `feeds::outages::random`. It came with [the hand-over](../keepers.md).

**How it showed.** After three outages with admissions, holders answered without a confirmed post. Of 200 seeds, 11 failed with B341 and B345 already fixed. With this fix, none of 220 do.

**Cause.** Two groups that hand over share a keeper, but that keeper learns of a hand-over only by catching up itself. It did not in two cases:

| Case | Fix |
|---|---|
| It answered while too few were up, and stopped. Its answer still counted when another came back | Before a hand-over ends, the keepers that were heard in earlier passes are asked again |
| It ran 0.4, which stores no history | While over a quarter of the keepers are missing, such a keeper counts half. Two groups then cannot share only those, unless they are half of the keepers |

**Turned down.** Always counting them half: one dead holder would stop each hand-over in a fleet that mostly runs 0.4.

**Wrong guess.** Keepers seemed slow to notice newcomers that start late. But a first start changes the roster, which wakes them.

**Cost.** A hand-over needs its keepers up at one time, and takes one more call to each if it has had to wait. Counting half can stall posts during an upgrade: [B460](b460-posts-stall-in-mid-upgrade.md).

**What is left.** A keeper that answers, and stops before it has caught up itself, stores nothing. That is usually a few seconds. Closing it needs a promise on the keeper's disk, and a way to end one whose hand-over never finished.

**Tests.** `a_keeper_that_has_answered_and_stopped_does_not_count_towards_a_hand_over`, `a_keeper_on_0_4_does_not_take_part_in_two_hand_overs`, and `known_bug_b346_…`.
