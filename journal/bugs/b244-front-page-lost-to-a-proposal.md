# B244: two stewards named a new front page, and there was none

**Found by** the third stewards' tester, a model. One steward proposed a page and went down, a second named it, and the third ran 0.4. The command said "It is in force", but the roster had no page. B37's fix caused it.

**Cause.** The second steward counted the proposal and moved its vote. The roster counted only votes, and relied on the third steward to take the page over.

**Fix.** While no page has a majority of the votes, the roster takes a page that has a vote and that a majority name or propose. No format changes.

**Left over.** A node on 0.4 reads no proposals, so it has no front page until one of the other two stewards votes for the new one.

**Test.** `stewards::front_page::a_proposal_counts_although_no_other_steward_takes_it_over`.

## Why a node on 0.4 has no fix

It reads one vote in each list, and needs two for the new page. The proposer is down and the third steward follows nothing, so their lists are fixed, and the second steward has only one vote. Its other choice is to go on voting for the page that a majority has replaced.
The proposer could have voted at once, but then one steward ends the page for every node, which is B37. `known_bug_b244_version_0_4_has_the_new_page_while_its_proposer_is_down` shows it.
