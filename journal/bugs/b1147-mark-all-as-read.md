# B1147: stories were New again after "Mark all as read"

**Found by** a model tester of the page.

**How it showed.** Of 59 stories, 7 were New after a restart.

**Cause.** The button set only read marks, which stay in memory, and the list had shown only its first rows.

**Fix.** It also marks every row of that view as listed. Opened stories are among them, or the disk would show which were opened (R21).

**Not changed.** A story that was listed and not opened is not New after a restart. Telling it from an opened one would break R21.

**Test.** The page's `marking_all_as_read_outlasts_a_restart`.
