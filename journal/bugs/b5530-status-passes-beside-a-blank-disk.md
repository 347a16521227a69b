# B5530: the status passed just after a holder came back with a blank or old disk

**Found by** the simulated year. `steward status` passed while 31 of 144 blocks had two copies.

**Cause.** The holder had no short block of its own to report, and the others had yet to hear of its loss. Each said that all was well.

**Fix.** A holder says that it is behind until a co-holder has answered its first sweep, or while that sweep goes on and its store is empty. Once it finds a gap, it says so for half a grace period, within which the others act on its report. A new server does not, since nobody counts on it yet.

**Cost.** The status also fails for that long after the restart of a holder that has only missed some publishes.

**Test.** `repair::refilling::b5530_…`.
