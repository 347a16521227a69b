# B1525: a red debt shows as positive

**Found by** a model tester, before 0.7.

**How it showed.** -1500 under `0",-";[Red]0",-"` showed as `1500,-`.

**Cause.** Any dash or bracket was taken for a sign.

**Fix.** A sign must stand where signs do, and the positive amount must lack it. Otherwise a minus is added.

**Test.** `no_format_turns_a_number_into_another` in `document/tests/saved/`.
