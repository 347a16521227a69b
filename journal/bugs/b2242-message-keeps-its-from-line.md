# B2242: a message was saved with its mailbox's `From ` line (open)

**Found by** a model tester, on real processes: cron's mail, drafts, and every message under a line with no date.

**Cause.** The line is kept where it may be somebody's words. Only a date on it, and an address in `From:`, ruled that out.

**Tried, and undone.** A lone address did as well as the date, and any `From:` or `Message-ID:` would do. A tester showed that search then missed words in silence (B2303), and that drafts and unusual lines still kept theirs (B2307). An extra line is the lesser bug.
A save and a search need different bytes here, and they share one path.

**Test.** `mail::known_bug_b2242_…`.
