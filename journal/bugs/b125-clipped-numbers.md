# B125: on a narrow screen, paragraph 1234 read 234

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** Lists had room for two digits, and the frame clips the rest.

**Fix.** A list with its own numbers, or with a hundred items, has room for five.

**Shown by** the tester's script only.
