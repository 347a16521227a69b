# B5639: `--exclude '**/cases/**/names.txt'` published that file from `cases/leak`

**Found by** a model tester, against B5461's fix. 0.8 left the file out.

**Cause.** One rule served patterns that forbid and patterns that permit, though their safe sides are opposite.

**Fix.** A folder above the source that a pattern names whole counts for `--exclude`, and not for `--allow-keys-in`.

**Test.** `excludes::tests::b5639_…`.
