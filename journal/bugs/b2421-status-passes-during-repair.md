# B2421: `steward status` passed while repair was under way

**Found by** a tester, a model, on real processes. After two tenths had died, 536 of 1,824 blocks had one copy and 99 had none, and status passed. A third tenth then destroyed 7 of 8 files.

**Cause.** Holders told the stewards only of blocks that were out of place. A block in its right place counted as safe, however few copies it had.

**Fix.** A holder also tells what share of its blocks had under three copies when they were last counted. Status fails while that is over a tenth across the fleet, which a loss of a twentieth of the ring gives.

**Cost.** In a small network, status now fails after the loss of one or two holders, until repair is done.

**Tests.** `safety::tests::b2421_…` and `repair::uneven::b2421_…`.
