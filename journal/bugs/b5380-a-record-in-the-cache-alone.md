# B5380: a receipt could rest on a record that was only in the cache

**Found by** a model tester, from reading. A test on the simulated disk shows it, and it was not tried on real processes.

**Cause.** A process that is killed between a write and its flush leaves the page in the cache. The next start read it, and took a request to store the same record as done. A power cut could then lose a token or notice that had been signed for.

**Fix.** The first such request after a start flushes the file. Opening does not, since audits open it too, and may not write.

**Test.** `store::b5380_…`.
