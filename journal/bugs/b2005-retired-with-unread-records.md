# B2005: "safe to switch off" with unread records

**Found by** a model tester, on real processes. A retirement lost a post's last copy.

**Cause.** The hand-over ran once, over what had been read. Nothing waited for the pages of `notices` and `spent` that had not.

**Fix.** `late_records::watch` holds the retirement up until every page is read. Waiting alone would not do, since the hand-over has ended by then. So it runs again for late records, before the wait ends.

**Cost.** With a sector that never reads, `server retire` fails after a minute and says why, as it does for blocks.

**Test.** `feeds::late_disks::b2005_…`, which failed before. It switches the holder off in the millisecond that it has retired.
