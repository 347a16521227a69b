# B1527: struck text in cells has no mark

**Found by** a model tester, before 0.7.

**How it showed.** A struck 900 before 500 showed as `900500`, and a struck amount as valid.

**Cause.** Each reader of sheets had its own spelling of fonts, which knew only raised text, and none read a cell's own font.

**Fix.** Cells go through the same `Draft` as documents, in xlsx, xls, xlsb and ods. The marks are not indexed. Strikes from conditional formats are not worked out, and xlsb has no test of a strike.

**Test.** `struck_text_in_a_cell_is_marked_and_joins_no_word` in `document/tests/saved/`.
