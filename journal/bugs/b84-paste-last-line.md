# B84: a paste at the prompt lost its last line

**Found by** the connectors tester, a model. "Do NOT post the draft K1", a line break, and "Post this one: K2" posted K1 for good, and left K2 to the shell and its history.

**Cause.** The prompt stopped once it had a key and no more input was waiting. A terminal that edits lines does not count an unfinished one as waiting, and a selection seldom ends in a line break.

**Fix.** If nothing seems to wait, the command turns line editing off for a moment and asks again. It then reads on to the user's Enter.
Looking for the same mistake found that a terminal silently drops what follows a line's 4,095th byte, and that reading stopped at 1,000 lines. The first is now refused, and the second limit is gone.

**Test.** `pasting::a_paste_is_read_to_its_end_although_no_line_break_follows_it`.
