# B4141: two hung disks could fail a publish

**Found by** eight of the 368 `Decay` seeds from 1,900,000,000 on, such as `seeds replay 1900000363` on 24cbdc95. Each has two or more couriers whose disks hang.
A publish fails after 70 to 90 s with "too few servers gave receipts". No key is given and nothing is lost, and a later publish works. All eight fail on 8356e046 too. [0.7's seeds](../seeds-0.7.md) had no such failure.

**Cause, traced.** A holder whose disk hangs still answers pings, so a seal waits 2.5 s for it, and then asks the next candidate. With two in a row that is 5 s.
Since [B3001's fix](../second-seals.md), a block that some holder lacked is offered once more with two receipts as proof. That second round waits for the same holders again, and the errand has only 8 s. Every try goes the same way until the stewards drop those holders.

**Tried, and not kept.** The first round ended as soon as it had two receipts, and a holder that lacked the block had taken a second. That cured two seeds of eight.
In the three others that we traced, the first round took 3.5 s, which fits one holder that never said that it lacked the block and one that did. The second round then waited for both.

**Fix, in 0.9.** [One round, and a memory of stalls](../one-round-writes.md). The second offer is not dropped for a holder that stalls, since liars can stall an honest holder's inquiry.

**Tests.** `scenarios::b4141_…` has the eight seeds, and `courier::slow_disks::b4141_…` the one wait.
