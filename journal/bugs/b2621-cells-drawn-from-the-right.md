# B2621: texts side by side were still spliced if the left one was drawn later

**Found by** a tester of [B2560's fix](b2560-cells-are-spliced.md), a model. Of 102 layouts, 77 were read whole, and before B2441's fix all of them.

**Cause.** That fix let any late run join a line on its right. We had guessed that columns are drawn from the left, but floats and mirrored sheets are not.

**Fix.** One rule for both ends: the line has a space there, the run meets it exactly, and the run does not end in a space, as a wrapped line does. In between, the run must fill a hole.

**Left.** A late word at either end of a line stays out of turn if a bracket or comma stands beside it.

**Test.** `saved::printed::b2621_…`, with a file that the tester's script showed failing.
