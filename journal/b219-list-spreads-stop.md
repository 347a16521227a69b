# B219: one steward's stop became final through its list of passes

**Found by** the second operators' tester, a model. A restored steward was given the list of the one steward that had stopped a pass, and all three then stopped it.

**Cause.** `pass list` printed every stop alike, and `pass accept` made each its own.

**Fix.** A stop that is not in force is printed as `stopped-here`, with the allowance from before, and is accepted as that allowance. A stop in force is still handed on, since the list is all that is left if every steward is restored.
`accept` also counts the stops that it makes.

**Cost.** Call 97. Version 0.4 cannot read such a line, and its own lists still spread a stop.

**Test.** End to end: `stewards_issue_raise_and_stop_and_what_a_retired_pass_stored_is_still_repaired`.
