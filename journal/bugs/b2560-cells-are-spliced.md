# B2560: neighbouring cells of a PDF were spliced line by line

**Found by** a tester of [B2441's fix](b2441-pdf-in-drawing-order.md), a model. That fix caused it: of 136 layouts with two texts side by side, 35 lost words or phrases.

**Cause.** Any run that touched an earlier line joined it. A wrapped line's last space reaches into its cell's padding, and so touches the next cell.

**Wrong guess.** That cells are always over 0.15 em apart. The 103 public files had no such case, and the fix's own table had wider padding.

**Fix.** A touching run joins a line only if that is the line being drawn, or goes on to its right, or ends in a space that the run follows exactly.

**Test.** `saved::printed::b2560_…`, with the tester's files, which its script showed failing.
