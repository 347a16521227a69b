# B5610: keepers that leave 0.8 just after a revocation save no orphan (open)

**Found by** a model tester, on real processes, twice of twice.

**How it showed.** On 0.8, all of a file's holders were killed and revoked. The keepers of its spare copies restarted on 0.9 within a grace period. No block was restored, the file "cannot be found", and `steward status` passed.
With the keepers on either version throughout, all were restored.

**Cause,** from reading. [B5404's fix](b5404-revoked-and-then-restarted.md) keeps the roster from before a revocation, and 0.8 did not. The blocks should still be saved as their spare copies end, up to 27 days later, which was not tested.

**To try.** A keeper whose bookmark is 0.8's asks once about all its copies, and says "unknown" until then. No fix was tried, and it has no test.
