# B2244: a pass went out in a mail whose lines end in CR

**Found by** a model tester, on real processes. 0.6 has it too.

**Cause.** The search for secrets knew the end of a part's headers only with LF.

**Fix.** Two CRs end them too.

**Test.** `secrets::tests::b2244_…`.
