# B3280: spare copies by timetable show a little of ages and dates (open)

**Found by** a second model reader, from the author's own notes. Both parts came with [the timetable](../spare-copies-by-timetable.md), and neither has a test.

- **R2.** For three days after an upgrade, only older stripes have copies in 0.7's form. After a loss of under 4% of the ring, older stripes have up to 4% fewer copies than new ones. Both need nearly all disks and their keys.
- **R14.** The bookmark has the date of the holder's last run, to ten minutes, and the exact dates of its upgrade and of up to three losses. It says nothing of a block or a read.

The rules were not reworded for either.

**Done.** The dates of losses and of the upgrade are stored rounded up to a day (`bookmark::tests::b3280_…`). Both are public anyway, in the roster.

**Left.** The place in the round dates the last run. Rounded down to a day, it would have each weekly restart give half a day's copies twice, which is 7% more, on one arc of the ring. Rounded up, as many would be skipped. The store file's own date shows the same moment, with no key.
Giving a day's copies in one burst would keep the place on whole days, and was not built. Nothing was tried for the part of R2.
