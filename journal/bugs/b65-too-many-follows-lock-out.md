# B65: over 1,024 follows locked all kept ones out

**Found by** the feeds tester, a model. After 1,025 follows over five locked starts, `keep` said to unfollow one, and `unfollow` said to unlock first.

**Cause.** Follows before the passphrase cannot be counted against the kept ones, and restoring had a limit of its own.

**Fix.** All that was accepted comes back. The file of changes is bounded already, and a client that is over 256 takes no new follow.

**Cost.** Such a client's feeds wait longer for their turns.

**Test.** Simulator, `feeds::keeping::any_number_of_kept_follows_comes_back`.
