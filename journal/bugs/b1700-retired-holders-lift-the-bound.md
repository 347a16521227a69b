# B1700: retired holders that still ran lifted the ring's bound

**Found by** a model tester by reading, and shown by another on real processes, where 3 of 36 servers destroyed 4 of 4 files.

**How it showed.** Most large holders retired and stayed on. Their blocks gathered on the few large ones that were left, as in [B1580](b1580-dead-servers-lift-the-bound.md).

**Cause.** The bound follows the present servers, and a retired one was present until it was switched off.

**Fix.** Stewards drop a holder as soon as it says that it has retired. They still revoke it only once it is off.

**What failed.** Dropping it in every fleet. In a tiny one a steward cannot tell that its own line is down, and goes by the majority's drop before it revokes. So this holds from 30 servers, where the bound begins.

**Left.** While a holder hands its blocks over it still counts.

**Beside it.** `steward status` took a plain mean of the large holders' exposure, so that middling ones hid the largest. It now weighs them by points (unit test in `safety.rs`).

**Tests.** `repair::uneven::nor_once_they_have_retired_and_still_run`.

**Later.** [B2004](b2004-no-bound-under-30.md) replaced the drop.
