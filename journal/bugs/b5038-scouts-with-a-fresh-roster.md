# B5038: a client with a fresh roster showed itself to guards beyond its eight

**Found by** a model tester, on real processes, with a `network.toml` that was two days old and the same servers still listed.

**Cause.** The client looked at the roster's age only when its members changed.

**Fix.** It also looks when the stewards' signatures are newer.

**Test.** `long_absence::b5038_…`.
