# B344: a small holder never signed again after many changes of seats

**Found by** a fixer of the stewards, a model, whose change of timing made `seats::groups_go_on_when_most_holders_return_…` fail. One witness of 13 stayed unready in all its 950 groups.

**Cause.** It saved all new histories at once, and forgot the old ones only afterwards. In the smallest `spent`, earlier changes had left live records on nearly every page, so the new ones did not fit, in every round.

**Wrong guess.** B255's new rule was suspected first, but that would have stopped whole groups.

**Fix.** If the file is full, it saves 16 at a time, and each few free the room of those that they replace. It costs more flushes, only then.

**Test.** That test failed without the fix and passed with it, on the fixer's timing. Its seed no longer fills the file. `a_small_file_takes_new_histories_after_many_changes_of_seats` in `witness::registry` does so directly, and fails without the fix.

**Not enough.** After yet more changes, the first try took every free page and emptied none, so no room was left for the 16. [B400](b400-no-free-page.md) ended that, and `it_does_so_after_yet_more_changes` shows it.

**A lead from the same change.** `passes::circuits::only_a_stripes_own_name_…` once found bytes of a look-up at two couriers. It was [no leak](b390-look-up-shown-to-feed-circuit.md).
