# B5323: an app's retry of a pipe gave a key for its tail

**Found by** the clients tester, a model: the second `publish_source` of standard input gave a key for the last 4 of 6 MiB.

**Cause.** Only the running publish knew that the pipe had been read.

**Fix.** The `Source` knows, and a second reading fails with `UsedPipe`. For standard input the process knows, so a new survey fails too. A try that ends before it reads can be repeated.

**Cost.** A process can publish standard input only once.

**Test.** `stream::tests::b5323_…`.
