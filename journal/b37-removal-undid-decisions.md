# B37, B101 and B104: removing a steward undid decisions

**Found by** the operators tester, a model: a moved server went back to its dead address. The upgrade tester, a model, showed the same for a retired pass, a revocation and the front page (B101), and for the switch-over (B104).

**Cause.** The roster is counted afresh after a change, and the check before it had a rule of its own that looked only for dropped servers and passes.

**Fix.** The stewards who stay [have taken the decision over](stewards-follow-the-majority.md). If they have not, because they are down or run 0.3, the change is refused: the check now counts the new roster with the real tally, and compares the two.

**Cost.** A removal waits for the stewards who stay. Replacing a dead steward does not.

**Tests.** `stewards::decisions::removing_a_steward_undoes_nothing_that_it_helped_to_decide`, which fails without either part, and
`roster::tests::succession::a_change_of_stewards_that_would_switch_the_network_back_counts_as_a_change`.
