# B12: a full store could not grow

**Found by** the operators tester, a model. `resize` said "nothing changed", and the server then ran with 179 MiB of files under a capacity of 8.

**Cause.** A longer table takes the first slots, and their blocks could move only to slots that the old layout had too. The file stayed extended after the refusal.

**Fix.** Blocks may move to any free slot of the new layout. The old layout does not know those, so the first slots are now erased only after the headers have changed.
A crash in between leaves labels where the table is, and they open under the same key, so a table page that is a whole block's label counts as damaged and is rebuilt.
`resize` cuts the file back to the store's end however it ends, and so does a start when the file is longer than `capacity` allows.

**Cost.** None in the format. Finish an interrupted growth with this version, since 0.4 would take those labels for table pages.

**Tests.** Simulator: `resize::a_full_store_grows_and_keeps_every_block_wherever_the_power_fails`. End to end: `volunteer::a_growth_that_is_given_up_takes_no_room_after_a_restart`.

**Turned down.** Growing in steps, first within the last table page: a resized store often ends exactly at a page.
