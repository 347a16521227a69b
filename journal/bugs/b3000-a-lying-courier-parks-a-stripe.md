# B3000: a lying courier could get a key for a stripe that only its friends held, or nobody

**Found by** two readings of the code, by models. The simulator then showed it: a courier and two friends among 30 servers destroyed files that had keys.

**Cause.** Receipts say who has a block, and not why its rightful holders were passed over. Eight columns may do without one, and a ninth needs only one liar among its three. One courier stored, sealed and checked.

**Fix.** [Other operators seal every stripe again](../second-seals.md), in an order that the client draws. An honest seal now also insists on the holders that lack a block.
A stripe that proves lost is uploaded again through another courier, whatever holders claim to have.

**Cost.** Each stripe is sealed twice, and four times or more in an outage. The tokens are the same. A stream that cannot be read again fails where it used to get a worthless key.

**What failed.** See the same entry: a second seal by the old code would have ended at the friends too.

**Tests.** `gangs::b3000_…`, `gangs::seconds`, `panel::tests`, and the scenario seeds from 20,000,000,000 on. `scenario/gang.rs` is the rogue.
