# B3160, B3161: spare copies that are left short (open)

**Found by** their author, a model, by reading. Both came with [the timetable](../spare-copies-by-timetable.md), and neither has a test.

- **B3160.** Only a block's first save gives its copies, from a queue in memory. A holder that restarts after the upload and before the gift leaves that copy out until its next turn, up to 27 days later. If all three do, the block has none for up to nine days.
  Restarts after the queue has drained, at 50 Mbit/s for each holder, change nothing.
- **B3161.** A label may not name its giver (R14), so a keeper that restarts gives each operator a fresh share. With weekly restarts, a tenth of the holders that give invented blocks all the time would take about a fifth of the slots, and leave a full fleet 1.4 copies of a block (calculated).
  A count for each operator and round in the bookmark would close it, if there were room for one.
