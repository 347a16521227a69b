# B19: fetches to one name replaced each other

**Found by** the client tester, a model.

**How it showed.** Four fetches to one name on exFAT (FUSE): in 93 of 150 rounds several exited 0.

**Cause.** Where `RENAME_NOREPLACE` is missing, the name was checked and then renamed to, with nothing to order two saves.

**Fix.** `unix/naming.rs` then makes a link, which replaces nothing, whoever the rival is. Where there are no links either, it checks and renames under a lock on the output's folder, which all our processes take.
`--force` goes the same way first. The file is renamed before it is linked, so that after a kill no resume can write to the output through its old name.

Reserving the name with an empty file was rejected, because a kill would leave that under the name.

**Cost.** On such a disk a fetch fails if another program locks the folder for 30 s. A program that is not ours can still lose a race of microseconds there, since the disk offers no way to prevent it.

**Test.** `delivery::one_of_several_saves_gets_a_name_on_a_disk_whose_renames_all_replace`.

## The rest has no fix

Each way of taking the name was run on exFAT (FUSE), with a rival or a kill between its two steps.

| First step, before the rename | A rival that creates exclusively | A rival that opens as most do | A kill |
|---|---|---|---|
| Look, as now | Loses its file | Loses its file | Leaves nothing |
| Reserve the name with an empty file | Is refused | Loses its file | Leaves an empty file under the name |
| Reserve it with a folder | Is refused | Is refused | Leaves a folder, and a file cannot be renamed onto that at all |

On such a disk only a rename makes a whole file appear, and it replaces whatever file has the name. Reserving would help one kind of rival, and break GET1 for a plain kill.

## A second model reader's verdict

**No save on such a disk can be safe, but GET2 is broken, so it stays a known issue.** "Nothing is replaced without `--force`" has no exception for a disk.
Refusing to save there without `--force` would keep it, and would make every save to such a disk replace at will. I would not do that.
