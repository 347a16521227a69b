# B16: two folders shared one write error

**Found by** the client tester, a model.

**How it showed.** Two folders were fetched to a thin volume whose pool was full for a while. One failed. The other exited 0 with 24 of 100 files wrong.

**Cause.** `syncfs` reports the errors that came after its descriptor was opened, or that nobody has seen yet. The descriptor was opened at the end, after the other fetch had seen the error.

**Fix.** It is called on the folder's lock, which is opened before the first write. Small folders are flushed through the handles that wrote them, since a file that is opened again may have lost its error with its inode.

**Cost.** A folder of over 64 entries also fails if another program's write to that disk failed meanwhile. A repeat fetches nothing again.

**Test.** `delivery::many_files_survive_the_failure_of_each_write_close_flush_and_rename`, whose disk counts a `syncfs` only on a descriptor that is older than the writes.
