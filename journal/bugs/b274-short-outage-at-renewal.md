# B274: three days without stewards cost reporters the next period's draw

**Found by** the fourth core tester, a model. The stewards went down three days before a period ended. Up to six of ten reporters, online throughout, then had no tokens. The manual allows a week.

**Cause.** Each client drew at a random moment one to seven days ahead, so only one day was safe.

**Fix.** It draws 7 to 7.5 days ahead. Stewards, those on 0.4 too, take a draw from eight days ahead.

**Cost.** The stewards sign within half a day what they signed within six. A pass must be stopped over a week before a period to be sure of keeping it from that period's tokens, as a thief's already had to be.

**Test.** `passes::reporters::reporters_have_their_next_tokens_although_the_stewards_are_down_for_the_week_before`.
