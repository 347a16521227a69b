# B2701: some words that a PDF draws late still stay out of turn (open)

**Found by** model testers, and by reading. It is what is left of [B2441](b2441-pdf-in-drawing-order.md).

**Cause.** At either end of a line, a late word looks like the next cell or column. It is moved only if it meets a drawn space exactly.

**Tried.** Moving every run that touches a line mends these, and splices cells: [B2560](b2560-cells-are-spliced.md), [B2621](b2621-cells-drawn-from-the-right.md). With today's rule, 137 of the tester's 138 layouts are read whole. The other has a link in justified text.

**Test.** `saved::printed::known_bug_b2701_…`.
