# B261: two halves of the keepers each handed over

Found by the feeds tester, a model. It came with [the hand-over](../keepers.md).

**How it showed.** Four of eight holders went down, two were admitted, and a post was confirmed. Then those six went down, the four returned, and four more were admitted. The next post got the same number, and the first was lost.

**Cause.** Half of the keepers were enough. Half meets the majority behind every post, but not the other half, which never learned of the later keepers.

**Fix.** Exactly half is enough only with the keeper whose id is lowest. A strict majority would also do, but would stop feeds twice as often at a tie.

**Cost.** With exactly half of the keepers silent, feeds wait in half of the cases.

**Tests.** `only_one_of_two_halves_of_the_keepers_can_hand_over`. `newcomers_do_not_stand_in_for_the_holders_that_know_better` ended by expecting an arbitrary four of eight to hand over, which is this bug. It now brings back a fifth.

## Over 48 keepers

There, any 24 stood for half, so two groups could both hand over. A sample now does only while the holders have not changed. A hand-over needs most of the named keepers, and so does naming them.
A large fleet also takes in up to a quarter more holders between hand-overs, so a post may be on just three in eight of the keepers. No more than that may be unheard, unless they are revoked.

**Cost.** A hand-over takes up to 80 calls in place of 24, and waits while over three in eight are silent. Past 128 holders the keepers are themselves a sample, so the bound is one of chance.

**Test.** `only_most_of_over_48_keepers_can_hand_over`.
