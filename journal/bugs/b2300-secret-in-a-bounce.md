# B2300: a pass or an old key went out inside a bounce

**Found by** a model tester of the fixes, on real processes. 0.6 has it too.

**Cause.** A bounce quotes a whole mail in its own text, and a mail's own text was never unpacked.

**Fix.** It is, in a search for secrets.

**Test.** `secrets::b2244_b2300_…`. With the fix taken out, the bounce passes and the test fails.
