# B129 and B130: a lost steward undid a stop, or made one

**Found by** the roster tester, a model. Replacing one of the two stewards who had stopped a pass brought the pass back (B129, also in 0.4). Restoring a steward made another's lone stop final (B130, caused by [B39's fix](b39-restored-ledgers.md)).

**Cause.** Both leave the same picture: one steward has stopped the pass, one has not, and the third has no ledger. A new steward took no such stop, and a restored one took all.

**Fix** (`mint/stops.rs`). Each steward notes which of its stops it has seen to lack support. A new or restored steward takes over all the others. `pass stop` has every steward compare at once, so the notes are current.

**Still open.** If the lost steward was down ever since a lone stop, nobody knows whether it had stopped the pass too. The stop is then taken over, since a new pass mends that, and nothing mends a thief's draw.
`known_bug_b130_one_stewards_stop_stays_out_of_force_if_another_was_down_by_then` shows it. A new steward now does the same, and a dishonest steward can deny that its stop is a lone one.

**Cost.** Call 93, and record 6 in `passes.ledger`. `pass stop` waits up to 3 s for a steward that hangs.

**Tests.** `passes::stewards::a_stop_outlives_the_replacement_of_a_steward_who_made_it` and `passes::restores::a_restore_does_not_put_one_stewards_stop_in_force`. Only the tester's script covers call 93.

## Replaced

These notes caused B162. [Signed stops](b162-signed-stops.md) replace them, and fix B130.
