# B26: a client whose home was deleted ran on, and wrote into the next one

**Found by** the reports tester, a model.

**How it showed.** `client stop` said that none was running, while the client stayed online. When it did end, its kept follows replaced those of a new home at the same path.

**Cause.** Commands find a client by the lock at its home's path, and the client saved by that path. Nothing checked that the lock there was still its own.

**Fix.** The client looks every second, and ends without saving once the lock is gone or is another file. An error of the disk is no proof of that.
Each write to the home checks the same after it has opened its file or draft, so none lands in a new home meanwhile, even after a freeze.

**Cost.** One `stat` a second. Moving a running client's home ends it too. Servers, and apps on the SDK, are not guarded.

**Tests.** `homes::a_client_whose_home_is_deleted_ends_and_leaves_the_next_home_alone` and `homes::nothing_is_saved_where_a_guarded_folder_used_to_be`.
