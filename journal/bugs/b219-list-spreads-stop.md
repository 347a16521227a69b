# B219: one steward's stop became final through its list of passes

**Found by** the second operators' tester, a model. A restored steward was given the list of the one steward that had stopped a pass, and all three then stopped it.

**Cause.** `pass list` printed every stop alike, and `pass accept` made each its own.

**Fix.** A stop that is not in force is printed as `stopped-here`, with the allowance from before, and is accepted as that allowance. A stop in force is still handed on, since the list is all that is left if every steward is restored.
`accept` also counts the stops that it makes.

**Cost.** Call 97. Version 0.4 cannot read such a line, and its own lists still spread a stop.

**Test.** End to end: `stewards_issue_raise_and_stop_and_what_a_retired_pass_stored_is_still_repaired`.

## Stops from 0.4

0.4 told no other steward of a stop. If Bo has stopped a pass and Ann's disk is lost, the disks that remain are the same whether or not Ann had stopped it too. So either a majority's stop can be undone, or a lone one made final, and a stolen pass is the greater harm.
`passes::stops` runs both histories through one function: `a_stop_from_version_0_4_is_taken_over_unless_all_have_compared_since` and `known_bug_b219_…_by_a_restore`.
A list from 0.4 has the same line for both too (`known_bug_b219_…_by_its_list_from_version_0_4`).
