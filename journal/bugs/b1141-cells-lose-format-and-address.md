# B1141: cells lose their format and address

**Found by** a model tester of 0.6.

**How it showed.** 100% showed as 1, C4 as A1, and a formula with no result as empty. A hidden sheet looked like any other.

**Cause.** The library gave bare values, from the first used cell on.

**Fix.** Each reader hands a `Sink` the cell's address and its spellings. A formula with no result shows as itself, and its file is counted. Empty lines of a CSV file are rows.

**Test.** `a_cell_keeps_its_address_and_is_found_as_shown_and_as_stored` in `document/tests/saved/`.
