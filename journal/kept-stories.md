# Kept stories: a file of noise beside the follows

**Problem.** Each restart fetched every story again. Kept ones must not show by their size on disk, and a crash or a full disk must never cost the follows.

**Options**, weighed by calculation. Only the last was built.

| Way | Against it |
|---|---|
| One padded file with the follows | 128 MiB written at every save, twice that in free room, and a full disk stops the follows too |
| A file for each story | The sizes name the stories |
| The servers' `Records` | Under half of a file is sure to be usable, and forgotten records stay on the disk |
| **A second file of one size, in sealed pages** | Two copies of the disk show how much was added between them |

Each page says which part of which story it is, so there is no index for a crash to break. Opening the file tries every page. With 500 stories and the default size, the list came
0.34 to 0.48 s after the passphrase, Argon2 included, in a test build on a loaded machine. `five_hundred_kept_stories…` in the end-to-end tests measures that, and kills the client during 20 saves.

**A full disk**, tried on a tmpfs of 12 MiB. The stories' file is cut by a megabyte at a time until the follows fit. The first version did that even when the follows had not changed,
so each unlock on a full disk cost stories and then failed. A failed write of the same contents now counts as a success.

**Follows before the passphrase.** A warning would still have lost them, and refusing would have broken scripts. They are sealed to a public key instead. The price is that whoever can write to the home can add one.

**Wrong guess.** `stories --json` first had a field for new stories. A test that compares two followers' lists failed, as a user's script would have, so it became the filter `--new`.
