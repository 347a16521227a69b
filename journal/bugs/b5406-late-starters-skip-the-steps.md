# B5406: servers that first run long after their admission skip the steps (open)

**Found by** a model tester, on real processes. It is what is left of B2200.

**How it showed.** 48 servers were admitted by their cards while they were off. Started over six grace periods later, all joined a fleet of 12 at once, and six founders had every copy of 14 blocks of a stripe.

**Cause.** A silent newcomer becomes away, which frees its place in the step. One that returns from being away does not wait, since it may have last copies. The lists do not say whether it has ever run.

**No fix was built.** Two were weighed:

- Make all who return wait. That could hide last copies after a long outage.
- Choose only servers that answer. Dead ones would then wait for ever, so they need a revocation of their own, and must not count as replacements (B5401) or hold up spare copies. Stewards could also disagree on who answers. This looks right, with those three settled.

**Test.** `repair::steps::known_bug_b5406_…`.
