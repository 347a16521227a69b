# B1165: search misses a lost page, XFA and CDATA

**Found by** a model tester of 0.6.

**How it showed.** All three files counted as fully indexed.

**Cause.** The libraries pass over them in silence.

**Fix.** A PDF's pages must add up to its `/Count`, and each stream and annotation that a page lists must be there and of a known kind. XFA is counted. CDATA is text.

**Test.** `a_lost_page_or_an_unread_part_is_counted` in `pdf/tests/pages/whole.rs`.
