# B2007: "full" while part of a house has room (open)

**Found by** a model tester, on real processes. Four of 17 publishes heard a false "full".

**Likely cause,** by reading. `stripes_within_reach` calls a house full once one block in 1,000 would find all its ten candidates there full. Four blocks of a stripe may now go further, and the estimate ignores that.
Why only some of the tester's publishes failed is not traced. No fix has been tried.

**Test.** `repair::uneven::known_bug_b2007_…`, with 15 of 20 middles full.
