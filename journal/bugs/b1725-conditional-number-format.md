# B1725: a conditional format's euros showed as dollars

**Found by** a model tester.

**How it showed.** LibreOffice printed `EUR 471`, and the page showed `USD 471`.

**Cause.** A cell's own format was taken for the only one. Even the text that an ods file stores ignores conditions.

**Fix.** `sheets/conditions.rs` holds the areas where a rule sets a number's format. If any of those formats may spell a number differently, the stored value shows, and the file is counted and warned of. Where their codes are known (xlsx, xls), those spellings are searched too. Rules that only colour change nothing.
Deciding a rule would take a formula engine, so none is decided.

The report also named xls. LibreOffice 7.4 drops the format when it saves one, and then prints `USD 471` itself. Excel keeps it, so its records are read.

**Cost.** The rules follow the cells, so a sheet that may have such rules is parsed twice. In xlsb a rule counts for all sheets, and the newer kind of rule, which may refer to another sheet, is not read.

**Test.** `a_number_whose_format_hangs_on_a_condition_shows_as_stored`. It has no xlsb file.
