# B1982: one title or total row made a CSV split wrongly

**Found by** a model tester of the fix for B1733.

**How it showed.** With a last row `(12 rows)`, ` SMITH,JOHN | 2,250 | Bern` was split at its commas.

**Cause.** A header counted only as the first row, and only if every row had its length. Without it, a true separator before a space or between digits lost on points.

**Fix.** A separator's header is the first row of its usual length, if that row has no other separator and half of the rows have that length. Of two headers the later wins, since a title comes first. Points decide only where there is no header.

**A trap.** That alone would take `Auszug, Mai` or `Saldo 200,00` for the header of a statement that has none, and bring B1733 back. So among uneven rows a header must be spaced like the next row, and be split somewhere outside a number.

**Limit.** With no header, or one that holds two kinds of separator, it remains a guess.

**Test.** `a_title_or_a_total_does_not_change_the_separator`.
