# B2304: the fix for B2240 refused harmless folders

**Found by** a model tester of that fix, on real processes.

**Cause.** A mail that gave no text counted as locked, so Finder's `._a.eml` or a blank message stopped any bare pattern.

**Fix.** That rule is gone. A locked zip is known by its own headers (B2302).

A text that quoted a zip's `Content-Disposition` was refused too, as if it held that zip. Now it must also have a header that only mail has. If a zip is there all the same, the walk by content lists it.

**Test.** `excluding::b2304_…`.
