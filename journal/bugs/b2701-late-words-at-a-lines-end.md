# B2701: some words that a PDF draws late stayed out of turn

**Found by** model testers, and by reading. It is what was left of [B2441](b2441-pdf-in-drawing-order.md).

**Cause.** At either end of a line, a late word looks like the next cell or column. It was moved only if it met a drawn space exactly.

**Tried before.** Moving every run that touches a line mends these, and splices cells: [B2560](b2560-cells-are-spliced.md), [B2621](b2621-cells-drawn-from-the-right.md). Both looked at one line only.

**Fix.** The lines around it tell the two apart. A cell goes on below itself, and a late word does not. A late word lies within the width of its paragraph's other lines, or touches a comma or a bracket. In a justified line, "touches" allows for the gap that the line has after each space.

| Chromium's layouts | Phrases | Missed before | Missed now |
|---|---|---|---|
| Late links, used while writing the rule | 400 | 98 | 0 |
| Cells side by side, the same | 720 | 27 | 0 |
| Late links in another font, width and alignment | 800 | 171 | 5, and 1 once a comma could be kerned |
| Cells, the same | 720 | 12 | 0 |

Of 173 other PDFs, three changed besides the test's own: formulas and musical signs changed lines.

**Wrong guess.** That a run which goes on below itself is never late. LibreOffice draws a second font's letters just before the next line, so that test cannot apply to a run that is drawn straight after its line.

**Not built.** A second reading for every run that touches a line. It would miss nothing, and would list files for phrases that run from one cell into the next.

**Left.** A late word that has no comma or bracket beside it, meets no space of the line, and juts out beyond the neighbouring lines. The one miss is such a word, with its own space, in text that is set flush right. It has the shape of a cell of one word.

**Tests.** `saved::printed::b2701_…` and `quotations::b2701_…`, both seen to fail without the fix.

## A second model reader's verdict

**A fix is left to try, and FIND1 is broken, so the rest stays a known issue.** The phrase is missed in silence, and the file counts as fully indexed.
The second reading that was not built could be marked as a guess, as [B1943](b1943-guessed-joins.md)'s joins are, and kept to this one shape. The rest has no test. Its rate, 1 in 1,520, was measured after the rule had been changed for those same layouts.

## The second reading

It is now built, for that shape alone (`pdf/src/text/strays.rs`): a line of at most four words, with no line of its own above or below, that touches an end of an earlier line. Search gets it in that line too, marked as a guess, and the file's shown text stays as it was. `quotations::b2701_a_late_word_that_juts_…` is the test. The 1,520 layouts were not run again.

**Left.** A longer run, or two late runs on neighbouring lines, which look like a cell in every way.
