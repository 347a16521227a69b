# B3280: spare copies by timetable show a little of ages and dates (open)

**Found by** a second model reader, from the author's own notes. Both parts came with [the timetable](../spare-copies-by-timetable.md), and neither has a test.

- **R2.** For three days after an upgrade, only older stripes have copies in 0.7's form. After a loss of under 4% of the ring, older stripes have up to 4% fewer copies than new ones. Both need nearly all disks and their keys.
- **R14.** The bookmark has the date of the holder's last run, to ten minutes, and the exact dates of its upgrade and of up to three losses. It says nothing of a block or a read.

The rules were not reworded for either.

**To try.** Round the bookmark's dates to a day. Its place in the round would still date the last run, unless it is rounded too and a restart gives some copies twice. Run the test of guesses at 55% full as well as at a quarter.
