# B116: numbers under "Account" or "Keywords" were unlisted in a checked file

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The fix of B67 knew counts by the ends of their names, so ac*count* and key*words* were counts.

**Fix.** It goes by the name's last whole word.

**Shown by** `spellings::numbers_are_listed`.
