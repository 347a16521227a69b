# B39 and B106: new ledgers brought back stopped passes and spent allowances

**Found by** the operators tester, a model: after restores a stopped pass published, and another stored 8 stripes on an allowance of 4. The upgrade tester, a model, got the same 8 by replacing two stewards (B106).

**Cause.** A new ledger counted from zero, and knew only the stops in the list that it was given.

**Fix** (`mint/recovery.rs`). Token keys in a steward's own list that its ledger did not start with show that a ledger was lost. It then signs nothing for those periods until it has the counts of enough stewards to include one of
every majority, and it takes every stop. Every steward takes over a stop that is in force. Token keys now follow from the steward's key, so reporters' tokens outlast a restore with no new signatures.
If a lost key was one of 0.4's random ones, its public half stays listed.

A new steward copies the counts too, and reports them, so a client draws only what is left.

**Still open.** A new steward must sign a home's unspent tokens again, and blind tokens cannot be told from new ones. So once a majority are new in one period, an altered client can draw the allowance again, and so can
a new home whose pass has any left, as after a raise. Refusing would destroy good tokens (R24), and showing them would link them. `known_bug_b39_two_new_stewards_issue_only_what_a_raise_adds` shows it.

**Cost.** Call 92, and two new records in `passes.ledger`, which 0.4 cannot read. A restored steward signs no tokens in that period if too few others remember, or if 0.4 made its key.
Whoever steals `identity.key` has the token keys too, but could already list keys of their own.

**Tests.** `passes::restores`, two of which fail if the loss goes unnoticed, and `passes::stewards::replacing_two_stewards_gives_a_new_home_no_second_allowance`.

**What failed.** The first fix for new stewards passed in the simulator and not on real processes. The newcomer still used the connection that it had opened as an outsider, on which its question was refused for 30 s.
That connection now ends when it joins, and it lists no keys before it has asked.

This fix caused B127, B128 and B130, and [two](b127-restored-steward-never-signed.md) [parts](b128-restores-stopped-all-draws.md) of it were undone.

## The homes remember

With every ledger lost, a reporter's own client drew its whole allowance a second time. And one new home drew it again from two new stewards after a raise.

**Fix** (`wallet/round.rs`). The wallet already saves each steward's count. It now takes a count never to go down, and to rise by each new batch. A steward that reports fewer tokens than it signed for this home
is sent that many throwaway tokens, which gives the stewards their counts back. No message changes, and nobody waits for anybody, so B128 cannot return.

**Tests.** `restored_stewards_keep_old_tokens_good_and_issue_only_what_is_left` has a bound for three at once again: the home gets the raise and no more, and a new home after it gets nothing.
`two_new_stewards_issue_a_new_home_only_what_a_raise_adds` was a known-bug test.

**What has no fix.** If a new home asks first, the stewards and that home hold the same bytes whether or not the pass drew before the loss. Refusing denies a reporter who never drew (PASS5), and issuing doubles one who did (PASS1).
Only counts outside the stewards' disks could tell them apart, and on the servers they would show when reporters draw.

**Still open.** Two new stewards give a raise to each new home, up to the allowance in all (`known_bug_b39_two_new_stewards_issue_what_a_raise_adds_to_only_one_home`). Throwaway tokens would stop that,
but would use up the room to sign the first home's tokens again. A request that says which tokens are new would do, and changes the draw's format.

## New stewards are told the sum

A home's [claim](b242-restore-burns-a-raise.md) now tells new stewards that a raise has been drawn. `two_new_stewards_issue_what_a_raise_adds_to_only_one_home` was a known-bug test.

**What has no fix.** An altered client can claim that new tokens are old ones. A restored steward sees the same blinded bytes as from an honest home whose tokens lack its signature, and refusing both would leave those standing out for the period (PASS5).
`known_bug_b39_restored_stewards_sign_no_second_allowance_for_an_altered_client` shows it.

## The outcome for stewards who are all restored at once

They can do one of three things when a new home asks.

| Choice | Outcome |
|---|---|
| Refuse for the period | Built in the first fix, and undone: [every draw stopped](b128-restores-stopped-all-draws.md) |
| Issue | Today's, as the known-bug test shows. PASS1 and T1 except this case |
| Ask the servers | Not built. A draw would have to be on their disks before it is answered, so it would show them its time. Sealed copies of the ledgers on a timer would hide that, and leave only the draws since the last copy |

So a whole fix was tried and failed. The timer would narrow the bug, with a new store on the servers.
