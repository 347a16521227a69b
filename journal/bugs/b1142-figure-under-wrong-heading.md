# B1142: a table puts a figure under the wrong heading

**Found by** a model tester of 0.6.

**How it showed.** `Bob, (empty), 200` had 200 under Paid.

**Cause.** Cells were mere tabs, and HTML's empty ones merged into one gap.

**Fix.** `Flow` counts columns, with spans, and marks where a table starts and ends. The page draws a real table.

**What failed.** Drawing any line with tabs as a row was ruled out: plain mail aligns with several tabs, and HTML mail nests its tables.

**Test.** `an_office_table_has_each_figure_under_its_heading` in `scripts/browsing/office.py`.
