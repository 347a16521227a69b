# B1733: a bank statement was split at its decimal commas

**Found by** a model tester.

**How it showed.** With two shorter rows for the balance, `1.03.2024;Miete;-801,50` showed as `1.03.2024;Miete;-801` and `50`.

**Cause.** The separator that gave the most rows of equal length won, so one odd row decided between two that every row had.

**Fix.** A separator wins at once if it alone splits the first row, and splits all rows evenly. Otherwise each row gives it up to three points: for being split, for the usual length, and for a split at a place where no sentence or number would have that sign. A few odd rows no longer outweigh the rest. It remains a guess, since the file does not say.

**Test.** `short_rows_do_not_make_a_separator_of_a_decimal_comma`.
