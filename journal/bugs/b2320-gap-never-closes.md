# B2320: with a zone down, no witness signed for a network's first pass

**Found by** a model tester of the fix for B1862, on real processes.

**How it showed.** One zone of three was down when the first pass was issued. A publish failed after 95 s, and lost five tokens.

**Cause.** All holders then join their groups together, so each has a gap. Closing it took 18 of the best 24, and a third were away. The fix's author had worked that cost out, and missed that it broke PUB9.

**Fix.** It takes six. That widened [B2140](b2140-most-keepers-forget.md), which needs all 24 keepers at fault and is far rarer.

**Tests.** `keepers::every_group_signs_for_a_first_pass_…` and `keepers::every_group_goes_on_when_the_whole_fleet_restarts_…`. Both fail with the line at 18 everywhere.
