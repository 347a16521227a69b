# B19: fetches to one name replaced each other

**Found by** the client tester, a model.

**How it showed.** Four fetches to one name on exFAT (FUSE): in 93 of 150 rounds several exited 0.

**Cause.** Where `RENAME_NOREPLACE` is missing, the name was checked and then renamed to, with nothing to order two saves.

**Fix.** `unix/naming.rs` then makes a link, which replaces nothing, whoever the rival is. Where there are no links either, it checks and renames under a lock on the output's folder, which all our processes take.
`--force` goes the same way first. The file is renamed before it is linked, so that after a kill no resume can write to the output through its old name.

Reserving the name with an empty file was rejected, because a kill would leave that under the name.

**Cost.** On such a disk a fetch fails if another program locks the folder for 30 s. A program that is not ours can still lose a race of microseconds there, since the disk offers no way to prevent it.

**Test.** `delivery::one_of_several_saves_gets_a_name_on_a_disk_whose_renames_all_replace`.
