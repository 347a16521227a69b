# B1985: an uncomputed array formula showed as 0

**Found by** a model tester of the fix for B1920.

**How it showed.** XlsxWriter's `{=A1:A3*100}` showed its formula, and then 0 and 0 for 600 and 700.

**Cause.** Only an array's first cell holds the formula. The others looked like typed zeros.

**Fix.** The reader remembers each array's area, and its other cells show `=…`.

**Test.** `no_cell_of_an_uncomputed_array_shows_as_zero`.
