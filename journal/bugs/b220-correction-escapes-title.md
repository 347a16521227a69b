# B220: the page's Correct filled in the escaped title

**Found by** the second tester of the clients, a model. It was a lead.

**Cause.** The field got the title as it is shown, with a backslash doubled and a mark of direction spelled out. That would have been posted for good.

**Fix.** The field gets the title as it was written.

**Test.** The browser case `a_correction_starts_from_the_title_as_written`.
