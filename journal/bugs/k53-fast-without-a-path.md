# K53: `status` said "fast" on a path that was not

**Found by** the upgrade from 0.3, whose changelog listed it.

**Cause.** The status followed the guard's grant. A relay of 0.3 hangs up on the key circuits' lanes, so the link ran with none, and fetches kept to the steady lane. Dead or full relays did the same.

**Fix.** The status and the rate count a fast start only until its paths have all failed with no key circuit running, and again once one runs. The link itself goes on unchanged (R8).

**Test.** `fast_start::old_relays`, which fails without the fix.
