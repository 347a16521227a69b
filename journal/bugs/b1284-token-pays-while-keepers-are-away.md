# B1284: a token paid again while all who keep it were away

**Found by** a review of the promises that 0.6 had narrowed (W23), by a model.

**How it showed.** Among 240 servers, with a token's 24 keepers stopped, 12 new witnesses signed it for a second stripe.

**Cause.** Only a group's keepers know its spent tokens. If all are dropped at once, the next holders take the seats and know nothing.

**Fix.** A witness ranks all admitted holders, silent ones too, and signs nothing while none of the best 24 is present. We had thought that a group cannot tell keepers that are away from lost ones. The roster can: the lost are revoked.

**Cost.** One ranking for each signature. Such a group's tokens lack witnesses (K18) until a keeper returns or is revoked. By calculation that is one group in 17 million with half of the admitted holders silent, and 0.5% with four fifths.

This rule was too weak, and the fix for [B1862](b1862-one-empty-keeper-reopens-a-group.md) replaced it.

**Test.** `keepers::a_token_stays_spent_while_the_tenth_that_keeps_it_is_away`.
