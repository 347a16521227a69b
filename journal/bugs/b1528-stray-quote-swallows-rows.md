# B1528: a stray quote swallows rows

**Found by** a model tester, before 0.7.

**How it showed.** A tsv cell that began with `"` took in the next rows, so Ann's row got Cy's amount.

**Cause.** The `csv` library is lenient, and cannot report bad quoting.

**Fix.** Quotes are text unless they enclose a whole cell, which between tabs must not hold a whole row. Turning quoting off for the file would have split its sound cells, so the library is gone. A separator that a space always follows loses a tie.

**Test.** `a_text_file_of_cells_keeps_its_rows_and_columns` in `document/tests/saved/`.
