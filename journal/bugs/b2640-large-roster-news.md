# B2640: a client threw away a courier's roster news of over 64 KiB

**Found by** a tester of B2260's fix, a model, on real processes, with 900 admissions and a revocation.

**Cause.** The courier sent up to 160 KiB, and the client's older limit on any answer was 64.

**Fix.** That limit follows the courier's.

**Test.** `visits::one_guard::b2640_…`.
