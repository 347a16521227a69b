# B1003: beside two large operators, one retirement failed publishes and never ended

**Found by** the storage tester, a model. Two operators had twelve holders each, and one of eight small ones retired. 7 of 9 publishes failed with "busy".

**Cause.** A block's fallbacks were the first ten servers of each house, whoever ran them. For some blocks all but the retiring one belonged to the two operators that had a copy already.

**Fix.** Candidates go on, through at most 64 servers of each house, until they have six operators. They are added at the end, so no block moves. Version 0.6 finds such a copy as a displaced one, but takes no receipt for it.

**Not changed.** Ten servers of one zone in each house still hide other zones. That would move rightful holders, and `steward status` warns of such a zone.

**Tests.** `repair::uneven::beside_two_large_operators_a_small_one_retires_and_publishes_go_on`, and the story `Duopoly`.
