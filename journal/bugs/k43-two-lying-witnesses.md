# K43 and K44: two lying witnesses (fixed), and half of a group lost (no fix)

Both were found by reading the code, by a model, and simulator tests showed them.

## Paying twice

Two quorums of 7 among 12 share two witnesses, so two liars could sign for two stripes, each with five honest ones.

**Wrong guess.** This file first said that no rule for the honest ten helps, since each half sees one spending only. It weighed only larger quorums: 8 of 12 leaves 0.43% of tokens stuck while a tenth is down,
and 9 of 15 needs a switch-over. But the honest ten can talk to each other.

**Fix.** A witness notes its intent, asks the other seats, and refuses if four know of another stripe. The last to note it hears the whole other half. Three liars can now neither spend a token twice nor stop one.
A seat that is silent for a second objects to nothing, so no token is stuck that was not before.

**What failed.** The first try wrote the token to the disk before it asked. A refused second spending then stayed on five witnesses, who stopped the free repeat of the first. An existing test caught that.

**Cost.** 132 small calls and one more round trip for each token, or a second if four of its seats hang. Four witnesses can stop a token, where six were needed.
Two liars still succeed if the honest halves cannot reach each other, or run 0.4. The call is new (99), and 0.4 answers that it does not know it.

**Tests.** `seats::three_witnesses_cannot_make_a_token_pay_twice`, in turn and at once, and `three_witnesses_who_object_stop_no_token`.

## Filling the others' files

An entry has no proof, because the token is not kept (`seats.md`). Two operators' word put it on a disk, and a witness with a full disk signs nothing.

**Fix.** Copied entries may take three quarters of the room for entries. Later ones stay in memory, as one operator's word already does, and the rest of the file is for tokens that the witness is shown.
The first try forgot the groups' histories, which take over half of the smallest file while they are replaced.

| Other design | Why not |
|---|---|
| Ask for a third operator | A token whose signers are down to two is no longer passed on, and three liars do the same |
| Ask for more operators as the file fills | The liars give each set of entries to a few honest witnesses first, who then supply those names |
| Keep the stewards' signatures with each entry | Entries grow several times, and a disk names the token |

**Cost.** A witness that is past that mark passes on only what its disk has, and its hand-overs take longer, since its table differs in every group.
Honest use reaches the mark only on a holder about 15 times smaller than the average, in a fleet that fills within two periods. That is a calculation.

**Tests.** `seats::two_witnesses_cannot_fill_the_others_disks_…` and `a_token_stays_spent_when_new_witnesses_have_no_room_to_copy_it`.

## K44: no fix is possible with 12 seats and a quorum of 7

If six seats are gone, the six that are left may include only one of a token's seven signers. Going on would let that one witness, by keeping quiet, make the token pay twice.
The group also cannot tell six dead seats from six that are cut off and going on by the same rule. Stopping until they return or are revoked is the only safe answer.

**Test.** `passes::seats::known_bug_k44_…`.
