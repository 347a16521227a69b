# The mistakes of B15 to B17 in small files

**Found by** the fixer of those bugs, a model, who searched the tree for them. None was seen on a real disk.

| Where | Mistake | Fix |
|---|---|---|
| `files::write_secret` and its kin: settings, passes, identities, rosters, kept follows, a feed's secret | The draft was renamed before it was closed, and the result of closing was dropped | It is flushed and closed first |
| The wallet, a steward's ledger, checkpoints | After a failed append or flush, the bytes stayed in the cache. A later record could follow a hole, which hides it or makes the file "damaged" | `files::append` cuts the file back |
| `files::create_private_dir` | A new folder's own name was not flushed | It is |
| A steward's folder of new passes | No close was checked, and `syncfs` used a descriptor opened afterwards | As for a fetched folder |

**Cost.** Publishes take turns to flush their checkpoints.

**Test.** `delivery::a_small_file_is_as_it_was_after_a_failed_write_close_or_flush` covers the first two rows. The others have no test of their own.
