# B1920: a sum that was never computed showed as 0

**Found by** a model tester, as a lead.

**How it showed.** A sum that XlsxWriter wrote showed as 0, and the file counted as whole.

**Cause.** Such a writer stores 0 for each formula, and sets `fullCalcOnLoad`. We took any stored result for real.

**Fix.** In such a workbook, a formula's 0 counts as no result. The formula shows, and the file is counted.

**Test.** `a_sum_that_was_never_computed_does_not_show_as_zero`.
