# B2340: `steward status` kept failing while retired holders ran

**Found by** a model tester of the fixes, on real processes.

**Cause.** Two fixes met. B2200's counts blocks that are on under two rightful holders, and B2004's leaves retired holders on the ring. So their heirs did not count.

**Fix.** They do, by the rule that receipts use.

**Check.** The tester's script, and `repair::uneven::b2340_…`, in which an heir reports 12% without the fix.
