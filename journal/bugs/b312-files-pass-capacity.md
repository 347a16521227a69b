# B312: `notices` and `spent` passed `capacity`

**Found by** a check of the documents against each other ([B78](b78-documents-disagree.md)).

**Cause.** Each of the three files was sized as if the others had their planned size. After a shrink, `notices` and `spent` keep their old size until their records fit ([B294](b294-capacity-empties-spent.md)).
And a store of version 0.3 that was too full to shrink still got a whole `spent` beside it.

**Fix.** Each file makes up for the one that cannot give way.

- `server resize`, and a start, make the store smaller by what the two files keep beyond their plan. They only read those files, so that a `resize` as another user makes none.
- Beside a store that cannot shrink, `spent` takes only what is left, which is at least 4 MiB. It grows at the first start at which the store has shrunk.

The alarm now goes by the files' real sizes, and ends when they fit.

**Cost.** After such a shrink the store is up to 116 MiB and one step smaller, until `server resize` is run again. A `spent` of 4 MiB holds 100,000 tokens.

**Left.** If the records leave no room for any store that holds the blocks, the files pass `capacity`, with an alarm, because nothing may be dropped. While one of the two is copied to its new size, both exist for a moment.

**Tests.** `volunteer::a_shrunk_store_leaves_room_for_records_that_cannot_shrink`, which failed before, and `records::tests::the_spent_tokens_take_only_the_room_that_a_store_of_version_0_3_leaves`.

## Why a shrink can still pass it

A volunteer can set a `capacity` below what the server has signed for. Keeping it (OPS1) would then drop blocks or spent tokens (P7, OPS8). `known_bug_b312_a_smaller_capacity_is_always_kept` shows that, beside the test that no record is lost.
The moment in which a file and its copy both exist could be paid for with 128 MiB of every store. That has not been built.

## Resizing in place (the copy is gone)

**Fix** (`records/resizing.rs`). The two files are no longer copied. One that grows gets noise appended. One that shrinks packs its records into free pages, and is then cut.
Either way its used pages are then spread evenly and the old ones overwritten, or their places would show their age (R14). A file that an earlier version left with no free page borrows one page, where it was copied too.

**Cost.** A crash just after a file has reached its larger size leaves the old records in the old part, until they are rewritten.

**Tests.** `resizing::tests::b312_…` fails the disk at every call of five kinds of resize, with and without a power cut, and watches the length. `records::tests::b312_…` checks that a real file stays the same file.

**Left.** The shrink below what the server has signed for, as above. No fix can keep both promises there.
