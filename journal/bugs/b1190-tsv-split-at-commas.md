# B1190: a .tsv is split at its commas

**Found by** a model tester of 0.6.

**How it showed.** `2,500,000` showed as three cells.

**Cause.** The ending was ignored, and of two separators that fit, the one with more cells won.

**Fix.** A `.tsv` has tabs. Elsewhere, of separators that fit equally many rows, tabs and semicolons beat commas.

**What failed.** A `.csv` with one column of decimal commas and no header cannot be told from two columns.

**Test.** `a_text_file_of_cells_keeps_its_rows_and_columns` in `document/tests/saved/`.
