# B262: newcomers outvoted the holders after an upgrade

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md).

**How it showed.** Three of eight holders were off during an upgrade from 0.4, and missed a post. They returned as the other five failed, and four were admitted. The next post got the same number.

**Cause.** Disks of 0.4 name no keepers, so nobody was awaited. The hand-over had replaced the earlier check for this case.

**Fix.** A holder that starts with notices of 0.4 writes down the holders in its stored roster as its keepers, before it catches up.
Where nobody names any keepers, as among newcomers to a fleet of 0.4, the earlier check is back: those that have kept feeds must be as many as the unheard. No test reaches that check alone, since the simulator runs no servers of 0.4.

A wiped disk can also have notices and no history, and must not pass for a whole one. So a mark goes to the disk before such notices.

**Cost.** A record of one byte in `notices`, which 0.4 skips. A disk that was wiped under 0.4, and only partly refilled, counts as whole, as it did there.

**Tests.** `newcomers_do_not_outvote_the_holders_that_some_have_missed_during_an_upgrade`, and `a_wiped_holder_that_has_copied_some_notices…` for the mark.
