# B3006: a retraction arrived as "Read"

**Found by** a model tester of the page.

**Cause.** A read mark stood for a file, so that mending a typo would not disturb readers. But the page cannot tell a typo from a retraction. An open story also marked each correction as it came, seen or not, and kept its old heading.

**Fix.** A mark stands for the feed, file, title and corrected number, and only opening sets one. The heading follows a correction. The command's `stories` goes by entries, and was right.

**Cost.** A mended typo, or added copies, count as new.

**Tests.** `a_retraction_in_the_title_alone_is_new`, and `a_read_mark_covers_neither_a_correction_nor_another_feeds_entry`.
