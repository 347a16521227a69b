# B2140: a token pays again if six keepers do not know it and the rest are away (open)

**Found by** the model that fixed B1862, which moved the line from one keeper to six. With five empty keepers no witness signs, and with six they do.

**Why it stays.** If a chosen tenth of the holders lose their disks, and all 24 are among them, no machine differs from one in a network where the token is unspent. Signing breaks T3 in one, and refusing breaks T4 in the other. A random tenth holds all 24 less than once in 10^24.

**What failed.** A line at 18 held against 17 empty keepers, but stopped publishes with a zone down ([B2320](b2320-gap-never-closes.md)). Telling a restart of the whole fleet from one group's might allow both, and was not tried.

**Test.** `keepers::known_bug_b2140_…`.
