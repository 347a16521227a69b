# B1726: a time showed a minute short

**Found by** a model tester.

**How it showed.** 119.97 s under `mm:ss.0` showed as `01:00.0`.

**Cause.** ssfmt rounds each field by itself. Rounding the value first would mend only this example: under `[m]:ss.0` the library also rounds 59.6 s up to a minute, and then adds `59.6`.

**Fix.** The library gets whole seconds only. The value is rounded once, and we fill in the fraction's digits.

**Test.** `a_fraction_of_a_second_carries`.
