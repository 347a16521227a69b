# B1520: a date shows its minute as its month

**Found by** a model tester, before 0.7.

**How it showed.** 1 March, 10:05, under `hh:mm dd.mm.yyyy` showed as `10:05 01.05.2024`.

**Cause.** The library takes every `m` after an hour for a minute, however far behind it.

**Fix.** `sheets/codes.rs` decides each run of `m` anew from its neighbours, names of months too. If its count of runs differs from the library's, the stored number shows and the file is counted.

**Test.** `no_format_turns_a_number_into_another` in `document/tests/saved/`.
