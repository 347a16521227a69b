# B2040: followers on 0.6 missed the correction of an entry with a twin

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Followers on 0.6 listed two withdrawn twins as current.

**Cause.** Since [B1540](b1540-one-label-for-two-entries.md), such a correction stored the full mark in `replaced_mark`, and 0.6 compares that with plain marks.

**Fix.** It stores the plain mark there. The full mark goes into `moved_from`, above every number. Version 0.6 reads that as an empty range, and copies it into its own pages.

**Turned down.** A new field: 0.6 refuses bytes after a page. Only the plain mark: B1540 would be back.

**Cost.** Version 0.6 shows both twins as corrected, as it does after its own corrections. They have one title and one key.
Such a correction cannot move, so if it fails and loses its number, its repeat is refused. With `--despite-gaps` and a target that cannot be read, the mark is stored as it was typed.

**Test.** The end of `feeds::repeats::entries_that_differ_only_…`.
