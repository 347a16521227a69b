# B1723: an amount and its currency became one word

**Found by** a model tester.

**How it showed.** Under `_-"CHF"* #,##0.00_-`, `[$CHF ]#,##0.00` or `#,##0.00_ "CHF"`, a cell showed `CHF4,711.00`. Neither `CHF` nor `4,711.00` was found, and the file counted as whole.

**Cause.** ssfmt drops those three kinds of space. Our proof read back only the digits. And a format with no space at all gives the same miss, although its cell is shown rightly.

**Fix.** Gaps and currencies reach the library as plain text. A number is also searched with a space between digits and letters, in ods too. If the library loses a format's letters or currency sign, the stored value shows and the file is counted.

The same step now reads a locale's name. The library took `[$-de-DE]mmmm` for no locale, so German months showed in English.

**Test.** `an_amount_and_its_currency_are_each_found` and `a_language_is_known_by_its_name_too`.
