# B3523: a search that waits its turn can forget one of its losses

**Found by** reading.

A holder searches for blocks that have lost all three holders within an hour. If one search is running, the next waits, and takes in any later one by `Danger::following`.
That keeps the earlier start and ranges, but the later list of losses, from which `forget_old` may have dropped the oldest.

Take a block whose holders go at 0, 30 and 59 minutes, and any other loss at 61 while the search still waits. Only two of its holders now count as lost, so the search passes it over. 0.7 joined the ranges of both searches, and found it.
Repair has usually replaced the first copy by then, and parity covers the block if it has not.

**Fixed.** A waiting search now takes back the losses that the later list has forgotten (`Losses::recall`). The test `b3523_…` is that very case, and failed before.
