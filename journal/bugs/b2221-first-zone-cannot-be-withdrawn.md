# B2221: a first zone could not be withdrawn

**Found by** a model tester, on real processes.

**Cause.** While a server had no zone, each request repeated the last one's, even a withdrawal.

**Fix.** A correction that asks for just what is listed repeats nothing.

**Test.** `zones::b2221_…`.
