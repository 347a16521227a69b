# B143: a store with a bad header did not open after a killed growth

**Found by** the repair tester, a model. A growth was killed just after it had erased the table, and the first header was damaged too. The server said that the store was another identity's.

**Cause.** The second header was found only at the file's end, or by way of the table. Here it lay at the old end, and there was no table.

**Fix.** The second header is sought after every slot, from the end. That takes one read for each slot that the growth added, so it is done only on a disk that is ours:
one on which some page opens, up to the 4,096th slot. A disk of ours with no header at all is now "in doubt", and is left alone as before.

**Cost.** Refusing another identity's store reads 150 MB more. A large store with no block in those slots, and with both faults, is still refused. It is then nearly empty.

**Tests.** `resize::a_store_with_a_bad_header_opens_after_a_killed_growth_erased_its_table`, which was expected to fail, and `a_killed_resize_keeps_every_block_although_the_first_header_then_goes_bad`.

**Turned down.** Writing the new second header before the table is erased. What is left of the old table would then be read with the new layout's slot numbers.
