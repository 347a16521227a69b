# B2700: a retiring holder erased a copy on proofs that were over five seconds old (open)

**Found by** the simulator, on seed 100601260. It breaks the check of R17. No file was lost.

**Trace.** Server 4 retires. Three others prove each of two blocks at 33 s. One prover of each is wiped, at 33.7 and 36.7 s. Server 4 erases both after 38 s, which leaves two copies until repair. The checker allows 2 s for a proof that is on its way.

**Not traced** is why it waited. Another holder's disk was slow at the time, and its proofs may belong to the same batch.

**Weight.** Had it erased them at 33 s, the wipes would have left the same two copies. The checker was not changed, and no fix was tried.

**Test.** `scenarios::known_bug_b2700_…`, which is that seed.
