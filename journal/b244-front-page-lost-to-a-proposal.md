# B244: two stewards named a new front page, and there was none

**Found by** the third stewards' tester, a model. One steward proposed a page and went down, a second named it, and the third ran 0.4. The command said "It is in force", but the roster had no page. B37's fix caused it.

**Cause.** The second steward counted the proposal and moved its vote. The roster counted only votes, and relied on the third steward to take the page over.

**Fix.** While no page has a majority of the votes, the roster takes a page that has a vote and that a majority name or propose. No format changes.

**Left over.** A node on 0.4 reads no proposals, so it has no front page until one of the other two stewards votes for the new one.

**Test.** `stewards::front_page::a_proposal_counts_although_no_other_steward_takes_it_over`.
