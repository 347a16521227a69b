# B411: a 7z that is damaged past 256 MiB of output is refused (open)

**Found by** the eighth tester of the clients, a model. The fix of B97 caused it.

**Cause.** A 7z gives the length of its history at its end, and the search reads a stream. So past 256 MiB it cannot tell damage from a match that reaches too far back, and gives up.

**No fix was tried.** The earlier behaviour was worse: it called such an archive free of secrets, unread. A fix must read the archive's last header.

**Test.** `known_bug_b411_…` in `unpack/tests/samples.rs`.
