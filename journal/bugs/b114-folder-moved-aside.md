# B114: a folder's fetch that was killed as it was named failed at every repeat

**Found by** the home tester, a model, while trying to break the fixes.

**Cause.** On a disk with no exclusive rename, the fix of B19 moves a file aside and links it. It did that to folders too, which cannot be linked, and nothing moved one back after a kill.

**Fix.** A folder is never moved aside.

**Shown by** `a_folder_is_never_moved_aside_for_a_link`, in `crates/runtime`.
