# B460: posts stall during an upgrade when the holders change (open)

**Found by** a tester of feeds, a model, on real processes. It came with the fix of [B346](b346-keeper-in-two-hand-overs.md).

**How it showed.** Of twelve holders, four were upgraded from 0.4 and one was down. Three retired, and every post then failed with "too few of the network's servers answer". So did posts with two of seven holders upgraded, two down, and one more admitted. They worked again when an absent holder came back. With all holders upgraded, nothing stalled.

**Cause.** While over a quarter of the keepers are missing, `Heard::covers` counts a keeper on 0.4 half. The revoked count as missing. The upgraded holders then wait for the absent one and do not vote, and the rest are no quorum.

**Turned down.** Both by reasoning, not by a run:

| Idea | Why not |
|---|---|
| Not counting the revoked as missing | It leaves the stall after an admission, and can lose a post. Of twelve keepers, five upgraded ones and two on 0.4 hand over. Four of the five are revoked, and the fifth is down. The two then hand over again with the other five, who never hear of the first newcomers' posts |
| Not waiting once most admitted holders run 0.4 | Those answer without a hand-over, so their number says nothing of what the absent keepers know |

A keeper on 0.4 stores no hand-over, so those who answer cannot tell these histories from the harmless one. Waiting loses no post.

**Way round.** Bring the absent holder back, or finish the upgrade before changing the holders.

**Wrong guess.** The first test asked for a lookup, and passed. A holder that waits still answers those, and refuses only votes.

**Tests.** `known_bug_b460_…` shows the case with revocations. `feeds_go_on_after_two_revocations_if_all_holders_are_upgraded_or_none_is_down` is its control. Both are in `feeds::outages::mixed`.
