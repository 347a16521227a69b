# B1721, B1722: phrases in a PDF were missed at hyphens and margins

**Found by** a model tester, on real processes.

**How it showed.** 36 of 259 six-word phrases of a two-column paper gave no hit. Nor did a name that a page's number interrupts.

**Cause.** Only one pair of lines was mended at a time, and only a hyphenated word was carried to the next page.

**Fix.** The whole page follows once more, mended. Where hyphens are close, each is also mended alone. Each turn of the page is read with its margins and without. A margin is a line with no letters, with the page's number at one end, or with the letters of a line at another page's edge.

**Turned down.** Trying every cut of up to three lines would skip real lines, and invent phrases again (B1720).

**Cost.** A page with a hyphen gives the indexer at least twice its text, so its words rank as if used twice as often in a file twice as long.

**Tests.** `quotations::b1721_…` and `b1722_…`.
