# B1201: a reader fell to `pocket` though two guards had not been tried

**Found by** `capped_holders::overload_does_not_feed_itself…`, when the random stream moved. One reader of 36 got 0.12 of its lane. Version 0.6 does the same on 4 of the seeds from 3 to 26.

**Cause, from a trace.** Three guards were full, and the first two tails behind the fourth were refused. The client had dialled the last two, and hung up once the first three were warm again.
It recorded its own hang-up as their failure. So all six counted as tried, and it stepped down after 6 s, not 12, for five minutes or more.

**Fix.** A link that the client lets go leaves no record of a loss.

**Cost.** Where the network is truly full, a reader may wait 6 s longer for `pocket`.

**Wrong guesses.** Repair's new questions, and B590. The share is simply `pocket`'s rate.

**Tests.** That one, unchanged, and `guard_set::tests::b1201_…`. Its seed now gives 0.47, which hides B590, so B590's test makes its demand of six seeds.

**Also seen** in those 24 runs of 0.6, and not traced: on two, holders served 1.41 and 1.42 blocks for each, where the test allows 1.4. On seed 6 a middle passed its bandwidth by 913 bytes in 5 s.
