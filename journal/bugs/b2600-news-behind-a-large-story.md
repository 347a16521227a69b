# B2600: a story that gets no share of a visit keeps out news that would (open)

**Found by** a tester of B2121's fix, a model, on real processes. A busy visitor on `pocket` had a story of 300 kB in 59 to 86 s. Behind one of 900 kB, it had none after 260 s.

**Cause,** by the tester's reading. Only the first-ranked task is asked whether it earns a share, and the ranks go by the steady lane.

**Not tried.** It is a rest of B2121, and no worse than before that fix.

**Test.** `feeds::visits::known_bug_b2600_…`.
