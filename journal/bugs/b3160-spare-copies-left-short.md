# B3160 to B3162: spare copies that are left short, or found late (open)

**Found by** their author, a model, by reading and by the full-size test. The first two came with [the timetable](../spare-copies-by-timetable.md), and have no test.

- **B3160.** Only a block's first save gives its copies, from a queue in memory. A holder that restarts after the upload and before the gift leaves that copy out until its next turn, up to 27 days later. If all three do, the block has none for up to nine days.
  Restarts after the queue has drained, at 50 Mbit/s for each holder, change nothing.
- **B3161.** A label may not name its giver (R14), so a keeper that restarts gives each operator a fresh share. With weekly restarts, a tenth of the holders that give invented blocks all the time would take about a fifth of the slots, and leave a full fleet 1.4 copies of a block (calculated).
  A count for each operator and round in the bookmark would close it, if there were room for one.
- **B3162.** `b1800_unread_files_outlast_the_worst_tenth_of_3000_full_servers` fails: 20 MB did not come in 60 s. How late it was is not known.
  The same raid with 1,200 servers, 60 spies and 125 more took 49 s. Its trace shows enough copies, and that each of two wholly taken stripes stalled the fetch for 12 s, one after the other, since the reader reaches the second only after the first. A fleet of 3,000 needs one or two more waves of 3 s for each search.
  Not tried: ask as many holders as the lacking columns need once one block has shown the stripe to be real, and let a fetch read on past a stack that has stalled.
