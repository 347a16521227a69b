# B306: `publish - <FILE` gave a key for a file that changed meanwhile

**Found by** the fourth tester of the clients, a model. The key gave the old start with the new end.

**Cause.** `-` was taken for a pipe, whatever standard input was.

**Fix.** If it is a regular file, its size and time are compared after the read and before the key. It is still read once, from where it stands.

**Cost.** A log that is still growing is refused, as it is by name. A change that keeps both size and time is not seen.

**Test.** `publishing::a_file_on_standard_input_gets_no_key_if_it_changes`.

**Found later** by a tester of the fix, a model: `sed -i` and `rm` change neither the size nor the time of the open file. The check now also asks whether it still has a name, and the same test has that case.
