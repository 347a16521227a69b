# B1284: a token paid again while all who keep it were away

**Found by** a review of the promises that 0.6 had narrowed (W23), by a model.

**How it showed.** Among 240 servers, with a token's 24 keepers stopped, 12 new witnesses signed it for a second stripe.

**Cause.** Only a group's keepers know its spent tokens. If all are dropped at once, the next holders take the seats and know nothing.

**Fix.** A witness ranks all admitted holders, silent ones too, and signs nothing while none of the best 24 is present. We had thought that a group cannot tell keepers that are away from lost ones. The roster can: the lost are revoked.

**Cost.** One ranking for each signature. Such a group's tokens lack witnesses (K18) until a keeper returns or is revoked. By calculation that is one group in 17 million with half of the admitted holders silent, and 0.5% with four fifths.

**B1862 is what remains.** If one of the 24 returns with an empty disk, or is replaced, while the rest are away, the group goes on and knows nothing. Asking for more than one only moves the line: with all 24 disks empty, nobody can tell a spent token from a good one, and T3 conflicts with T4.

**Tests.** `seats::a_token_stays_spent_while_the_tenth_that_keeps_it_is_away`; `seats::known_bug_b1862_…`.
