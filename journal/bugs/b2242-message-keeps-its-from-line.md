# B2242: a message was saved with its mailbox's `From ` line

**Found by** a model tester, on real processes: cron's mail, drafts, and every message under a line with no date.

**Cause.** The line is kept where it may be somebody's words. Only a date on it, and an address in `From:`, ruled that out.

**Fix.** A lone address does as well as the date, and any `From:` or `Message-ID:` will do.

**Test.** `mail::b2242_…`.
