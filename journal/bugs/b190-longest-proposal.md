# B190: a post with 24 copies could not be announced from `pocket`

**Found by** the feeds tester, a model, as a lead from reading. The simulator confirmed it: the post paid for everything, and ended as "not confirmed".

**Cause.** A proposal names the moment by which it must have reached its courier. The poster chose one that was at most 60 s away, but the longest notice and ten vouchers take about 70 s on `pocket`.
With a short grace period every try came late.

**Fix.** The 60 s bound only the slack on top of the upload. Couriers measure their wait from the arrival, so those of 0.4 take it too.

**Wrong at first.** My first test passed without the fix. With eight holders a voucher has five signatures and not seven, and the proposal just fits.

**Test.** `passes::paying::long_notices`.
