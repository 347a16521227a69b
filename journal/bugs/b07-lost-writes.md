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

## Writes that are lost after 20 s

**Found by** the fixer of B7, a model, who left it. On a large disk only the scrub found such a loss, after up to a week.

**Cause.** Nothing read a new copy after its first 20 s. And the scrub read through the system's cache, so on a store that fits in memory it never read the device at all ([B290](b290-scrub-reads-the-cache.md)).

**Fix** (`holder/young.rs`). Every new copy is read from the device once more, five to ten minutes after its write. The newest 4,096 are read every five minutes for a day. The earlier argument was that a second
read only moves the limit. It does, but from 20 s to beyond the life of any write cache. One such loss does not close the holder. Losing the replacements does, as before.

**Cost.** One more read for each block written, and at most 14 reads a second for a day after a write. They take at most half of one thread's time.

**Test.** `repair::late_losses::a_write_that_is_lost_minutes_or_hours_later_is_found_without_the_scrub`, which failed before.

**Left.** A copy that goes bad later than that is rot: see [K33](k33-twins-and-rot.md).

## A second model reader's verdict

**A limit.** What is left is rot, and [K33](k33-twins-and-rot.md#a-second-model-readers-verdict) has the reasons.
