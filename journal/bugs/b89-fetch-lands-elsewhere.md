# B89: a fetch exited 0 and saved into the client's view of a path

**Found by** the connectors tester, a model.

**How it showed.** With the client under a private mount, as `PrivateTmp` gives, `fetch` left no file, or with `--force` the old one.

**Cause.** Only the path crossed the socket.

**Fix.** The command also sends the device and inode of the output's folder, and the client refuses before it writes if it sees another.

**Cost.** The control socket has version 4, so a running client must be restarted after the upgrade. Windows has no such check.

**Test.** `homes::commands_in_a_container_claim_nothing_that_they_have_not_done`.
