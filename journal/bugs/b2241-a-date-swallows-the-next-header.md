# B2241: a date swallowed the next header, and an attachment was saved as base 64

**Found by** a model tester, on real processes. 0.6 has it too.

**How it showed.** After a `Date` in the zone `UT` or `Z`, `fetch --only` saved 406 bytes for a file of 300, with exit 0.

**Cause.** The library's parser of dates reads past the line's end after a zone of under three letters, and we let it find where each header ends.

**Fix.** We cut the headers apart, and the library gets one at a time. The check for identifying details had the same mistake, and now uses the same function.

**Test.** `mail::b2241_…`.
