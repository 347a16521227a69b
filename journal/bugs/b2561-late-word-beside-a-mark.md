# B2561: B2441 still showed on a line with a footnote's mark

**Found by** a tester of [B2441's fix](b2441-pdf-in-drawing-order.md), a model, in 18 of 18 of Chromium's prints.

**Cause.** Chromium then sets the link 0.25 pt above its line, and the fix allowed about 0.15.

**Fix.** It allows 0.06 of the font's size, which is about a browser's pixel.

**Left.** The tester also saw a positioned span that wraps read with its second half first, in 3 of 168 prints. It left no script, and we did not trace it.

**Test.** `saved::printed::b2561_…`, with the file that the tester's script showed failing.
