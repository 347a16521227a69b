# B301: after a full disk, a home proved which file it had published

**Found by** the fourth tester of the clients, a model. `saved-tokens` still held the hash of a stripe that the public key names, also after a restart with room.

**Cause.** Only a rewrite erases spent tokens, and it needs room for a second copy of the file. Appends had fitted, so the publish ended well. The erasure then lived only in memory, and a stop neither tried it nor reported it.

**Fix.**

- The home keeps a file of noise, `saved-room`, a little larger than the wallet. A rewrite that fails deletes it and tries again.
- If that fails too, the wallet appends which tokens are erased, in a record that 0.4 knows. The next start overwrites them.
- A stop tries once more, and fails in words if the tokens are still there.

**Cost.** About 0.6 MB more in a reporter's home. On a disk that had no room to spare when the wallet was last written, the tokens stay until there is room. If not even the note fits, a stop leaves them for the rest of their period.

**Test.** `homes::a_full_disk_leaves_no_spent_token_in_the_home`. `known_bug_b301_…` shows what is left.
