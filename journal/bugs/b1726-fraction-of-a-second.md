# B1726: a time showed a minute short

**Found by** a model tester.

**How it showed.** 119.97 s under `mm:ss.0` showed as `01:00.0`.

**Cause.** ssfmt rounds each field by itself. Rounding the value first would mend only this example: under `[m]:ss.0` the library also rounds 59.6 s up to a minute, and then adds `59.6`.

**Fix.** The library gets whole seconds only. The value is rounded once, and we fill in the fraction's digits.

**Test.** `a_fraction_of_a_second_carries`.

**A slip in the fix.** It rounded to the most digits of any section, so `mm:ss.0;mm:ss.000` cut 1.06 s to `01.0`. A model tester saw it. The section in use now decides: `a_second_is_rounded_as_its_own_section_says`.
