# B118: a user's name in a path was unlisted in a checked file

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** `/home/CORP/jroe/` was listed up to its first name. `\Users\jroe\` and `//server/jroe/` had no shape, and `H:\jane.roe` passed for a file.

**Fix.** Each has a shape now.

**Shown by** `spellings::paths_are_listed`.
