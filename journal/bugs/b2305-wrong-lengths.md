# B2305: one wrong `Content-Length` spoils other saves (open)

**Found by** a model tester of the fix for B2243, on real processes.

**Cause.** One length is followed at a time, so an overlong one hides the true ones within its reach, and B2243 shows again. A wrong one that lands just on a later start joins two messages. That is new, but needs a coincidence, so the fix stays.

**Fix.** None has been tried.

**Test.** `mail::known_bug_b2305_…`.
