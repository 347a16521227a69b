# B7: a disk that lost its writes stayed repair's target

**Found by** the storage tester, a model. One holder's writes reported success and stored nothing. 23 blocks had two copies after 30 minutes, and it had been sent 3,189 for them.

**Cause.** A receipt followed the flush alone. Finding damage never closed a holder: it dropped the bad copy, asked for it again, and was first in line.

**Fix.** After each flush the store drops those pages from the system's cache and reads the slots and table pages back. A difference fails the write, so no receipt is signed and the
holder is passed over like one whose disk refuses. A device's own cache could pass that check, so the watchdog reads a sample of the new copies again after 10 to 20 s, and all of them if one is lost.
If new copies, or replacements of damaged ones, are lost in three periods of 10 s, the holder takes no blocks for an hour. One spell of rot shows in at most two.
The files of notices and spent tokens had the same mistake, and are read back too.

**Cost.** One more read from the device for each block and table page written. Only Linux can be told to drop the pages, and servers run only there.

**Tests.** Simulator: `store::a_write_that_the_disk_loses_is_an_error`, and in `repair::failing`, `a_disk_that_loses_writes_is_passed_over` and `a_disk_that_loses_writes_seconds_later_is_passed_over`.

**Left.** A write that the device gives back for over 20 s and then loses is rot, which the scrub finds. A read-back that fails with an error shows nothing either way, and the write stands.
