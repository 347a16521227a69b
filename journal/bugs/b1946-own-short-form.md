# B1946: a key's own short form passed for another key

**Found by** a model tester of the fixes.

**How it showed.** A mail with `shelf1qx9w...abcd` and the whole key was refused.

**Cause.** A copy needed five letters of the start, or of the end.

**Fix.** Five of both together will do.

**Tests.** `keys::b1946_…`.
