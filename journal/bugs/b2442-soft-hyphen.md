# B2442: a word that Chromium broke at a soft hyphen was not found

**Found by** a tester, a model, who compared searches with what files hold. 0.6 has it too.

**Cause.** Such a line ends with a soft hyphen and then a hyphen. `hyphenated` took off one sign, and then wanted a letter.

**Fix.** It takes off both.

**Test.** `saved::printed::b2442_…`, seen to fail without the fix.
