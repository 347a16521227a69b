# B5066: with 1,024 open files allowed, fetches that should wait fail (open)

**Found by** a model tester, on real processes. 224 of 600 failed.

**Cause, from reading.** The client admits 1,024 fetches whatever its limit, and each that waits has a folder open beside its socket.

**To try.** Derive the bound from the limit, and keep some descriptors for links. No fix has been tried.

**Test.** None.
