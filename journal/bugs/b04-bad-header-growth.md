# B4: growing a store with a bad header destroyed its blocks

**Found by** the operators tester, a model. One bit of the first header was flipped, and `server resize` then said "and all its blocks" with 0 of 76 left.

**Cause.** `resize` extended the file first. The spare header was then sought at the new end, and when it was not there the layout was inferred from the file's length.
That put the slots at other offsets, so every block looked damaged. A plain restart between the two steps of a growth did the same.

**Fix.** The file's length no longer decides the layout (`store/src/header.rs`). With a bad first header, up to eight entries of the table are looked for among the slots' labels
under each possible length of the table. That gives the layout, and where the spare is. With no such evidence and no spare, the store is neither opened nor changed.
`resize` mends the headers before it extends the file, reads back what it moved and the new table, and prints the count. A running server reads both headers every 10 s and mends them.

**Cost.** None in the format. With a bad first header on an extended file, a start reads up to eight pages for each page that the table could have.

**Tests.** Simulator: `resize::a_store_with_bad_headers_is_found_on_a_longer_disk_and_grows_whole`, `a_store_whose_size_is_in_doubt_is_left_as_it_was` and
`a_resize_on_a_disk_that_loses_writes_fails_and_loses_nothing`. End to end: `volunteer::a_store_with_a_bad_header_grows_with_its_blocks`.

**Turned down.** Searching the whole file for the spare would take millions of reads on a full disk, each time the wrong disk is mounted.
Counting the table pages that open does not give the table's length, since a label opens under the same key.
