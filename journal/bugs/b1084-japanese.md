# B1084: search misses Japanese in ISO-2022-JP, or with readings

**Found by** a model tester of 0.6.

**How it showed.** 山田 was not found.

**Cause.** That charset is valid ASCII. `<rt>` made a line of its own.

**Fix.** Its escape counts as a declaration, and any other escape of ISO 2022 gets the file counted. Readings follow their line.

**Test.** `words_are_found_through_readings_marks_tags_and_escapes` in `document/tests/saved/`.
