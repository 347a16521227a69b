# B2244: a pass went out in a mail whose lines end in CR

**Found by** a model tester, on real processes. 0.6 has it too.

**Cause.** The search for secrets knew the end of a part's headers only with LF.

**Fix.** Two CRs end them too. That alone changed nothing on the real program, whose script I had not rerun (B2301): the worker took such a mail for one header, and never unpacked it. It now does.

**Tests.** `secrets::tests::b2244_…`, and end to end `secrets::b2244_b2300_…`.
