# B165: `check` skipped a key in mixed case, and exited 0

**Found by** a tester of the client, a model. The fix of [B115](b115-attachment-taken-for-key.md) caused it: such a key looked like a line of base 64.

**Fix.** A word that starts with the key's prefix is never taken for one.

**Test.** `keys::a_key_in_mixed_case_is_no_attachment`.
