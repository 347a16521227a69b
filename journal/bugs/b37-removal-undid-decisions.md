# B37, B101 and B104: removing a steward undid decisions

**Found by** the operators tester, a model: a moved server went back to its dead address. The upgrade tester, a model, showed the same for a retired pass, a revocation and the front page (B101), and for the switch-over (B104).

**Cause.** The roster is counted afresh after a change, and the check before it had a rule of its own that looked only for dropped servers and passes.

**Fix.** The stewards who stay [have taken the decision over](../stewards-follow-the-majority.md). If they have not, because they are down or run 0.3, the change is refused: the check now counts the new roster with the real tally, and compares the two.

**Cost.** A removal waits for the stewards who stay. Replacing a dead steward does not.

**Tests.** `stewards::decisions::removing_a_steward_undoes_nothing_that_it_helped_to_decide`, which fails without either part, and
`roster::tests::succession::a_change_of_stewards_that_would_switch_the_network_back_counts_as_a_change`.

## Rival front pages

Two stewards who named different new front pages left none, because a list has one vote and a proposal took it from the page in force.

**Fix** (`roster/front_page.rs`). A steward whose vote is needed keeps it, and lists its proposal as a mark, as the switch-over does. All vote for a page once a majority name or propose it. A steward whose vote is not needed
votes at once, as before, so that 0.4's stewards see it.

**Cost.** Two proposals in the same second still leave no page for about a second. A steward on 0.4 does not count marks, and its `status` shows one as a `minority` pass.

**Tests.** `stewards::front_page`. They replace a known-bug test that wrote the votes by hand, and so passed by the steward.

**Still open.** While the third steward has been down since an admission, one of its two signers can revoke the server alone. A node sees the same lists as if that steward had never agreed, so no count can refuse it,
and a dishonest steward always has that power. An honest one could hold its revocation back as a mark, but 0.4's `second` would then not offer it, and a seized server would stay in.

## Proposals in the same second

Each of two stewards counted on the other's vote, so there was no page for about a second, and the test looked only later. Now a steward always proposes first, then fetches the others' lists, and moves its vote only if a majority who have proposed nothing stay.
The later of two always sees the earlier. The test now requires that the roster never changes, and the removed test is back for stewards on 0.4. `steward front-page` waits up to 2 s for a steward that hangs.

## A lone revocation

**Fix** (`roster/revoking.rs`). A steward whose vote the admission needs keeps its entry, and lists its wish as a mark. `second` offers that like a revocation, and it becomes one once enough agree or the third steward has taken the server over.
A steward that hears one on 0.4 revokes at once, as before, so that `second` there still offers it.

**What failed.** With the proposer down, a seconder whose own vote could be spared left the server in. The other stewards now follow proposals as they follow revocations.
And counting only who admits the server missed that its address may need the vote too, which the random histories found. It now uses the tally's own rule.

**Cost.** Putting such a server out takes two of three stewards, like any other.

**Tests.** `stewards::revocations`. `stewards::model` no longer excuses revocations.

**Still open.** One signer can change a server back, since a mark has no room for an address (`known_bug_b37_one_signer_cannot_undo_a_change_that_the_third_steward_never_saw`). Stewards on 0.4, and dishonest ones, vote as before.
