# B771: too many seals at once, and none ended

**How it showed.** After the [loss of a zone](../repair-by-danger.md#measured) on an overloaded machine, two publishes of 20 MB failed with "too few receipts", a minute after they should have ended.

**What did not find it.** Seven simulated runs of that loss, with disks that took up to 3 s and servers that stuttered, all got a key. Simulated servers do not share a processor, so more work makes nothing slower.

**Cause.** A publish sent up to 256 seals at once. After a large loss, each must move a third of its stripe's copies, and each new holder asks dozens of others first. A seal that takes 8 s is dropped, and its next try needs all 72 receipts again.
So with slow holders all time out together, and after a minute with no success the publish fails.

**Fix.** Each seal that times out takes one place from the publish's window, and each answer gives one back.

| 150 real servers on one busy core, two publishes after the loss, one run each | Before | After |
|---|---|---|
| Seals that failed as "unreachable" | 645 and 254 | 179 and 91 |
| Seconds | 225 and 171 | 180 and 124 |
| Copies that went to fallbacks, repeats included | 10,514 | 7,770 |

Those runs came close and did not fail, and the first failure left no trace. So this is its likely cause, and not a proven one.

**Test.** `throttled_writes::a_publish_ends_although_the_holders_manage_only_one_seal_a_second`, which fails with "too few receipts" without the fix.
