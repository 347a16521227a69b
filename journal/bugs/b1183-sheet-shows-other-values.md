# B1183: a sheet shows other values than it has (also B1164)

**Found by** a model tester of 0.6.

**How it showed.** 45203 under `0.00 USD` showed as 2023-10-04, a date in 1899 as negative hours, and 08:00:00 as 07:59:59.

**Cause.** calamine guessed from a format's letters whether a number is a date, and we believed it.

**Fix.** `sheets/numbers.rs` spells each number with `ssfmt`. Letters beside `0` or `#` are a unit. A spelling that lacks the number's digits, or a date outside the years 1 to 9999, gives way to the stored number.

**What failed.** `ssfmt` alone showed 2.175 as 2.17, a tiny debt as -0.000, and a Japanese era as `ggg2021`. Comparing about 110,000 cells with LibreOffice showed these.

**Test.** `no_format_turns_a_number_into_another` in `document/tests/saved/`.
