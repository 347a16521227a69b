# B2242: a message was saved with its mailbox's `From ` line

**Found by** a model tester, on real processes: cron's mail, drafts, and every message under a line with no date.

**Cause.** The line is kept where it may be somebody's words, so that search finds them. A save and a search shared those bytes.

**Tried, and undone.** Looser rules for dropping the line. Search then missed words in silence (B2303), and drafts still kept theirs (B2307).

**Fix.** The two no longer share bytes or refusals. `MessageBounds::of` says where a message begins and ends, and whether that is sure. A save always drops the line, and fails with a `Doubt` if it is not sure. Search and the preview take the better guess, with the line in front as before. Numbers and names in paths do not change.

**Measured.** Of 18 messages, 6 with odd `From ` lines, Python's `mailbox` and formail each gave 16 exact, 1 refused and 1 wrong (B2462). Written as mboxrd, 16 were exact and 2 refused. Mutt's mailbox gave 15 exact, but for the headers that it adds, and 3 refused. All 40 of a `git format-patch` were saved, and equal but for empty lines at their ends, which were not compared. The lines of Thunderbird and Gmail are written out in the test; those programs and Apple Mail were not run.

**Tests.** `mailboxes::b2242_b2307_…`, and `mail::b2242_…`, which was an expected failure.
