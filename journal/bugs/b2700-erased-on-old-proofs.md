# B2700: a retiring holder erased a copy on proofs that were over five seconds old

**Found by** the simulator, on seed 100601260. It breaks the check of R17. No file was lost.

**Trace.** Server 4 retires. Three others prove each of two blocks at 33 s. One prover of each is wiped, at 33.7 and 36.7 s. Server 4 erases both after 38 s, which leaves two copies until repair. The checker allows 2 s for a proof that is on its way.

**Not traced** is why it waited. Another holder's disk was slow at the time, and its proofs may belong to the same batch.

**Weight.** Had it erased them at 33 s, the wipes would have left the same two copies. The checker was not changed, and no fix was tried.

**Test.** `scenarios::known_bug_b2700_…`, which is that seed.

## Fixed

**Cause.** After a slow round of proofs, every prover was asked again. That round also waited up to 5 s for its slowest, and the time was taken at its end. The erasure could then wait 5 s more behind a survey.

**Fix** (`repair/jobs/surplus.rs`). Each prover's word has its own time. One that is over a second old is renewed, with a second to answer. A copy goes only if its three words are under 2 s old when the disk's turn comes, and that no longer queues behind repair's jobs.

**Cost.** A block stays, and is tried again, while two of its provers take over a second to answer from memory. No rule can shrink the window to nothing: a wipe just after a proof is the same as one just after the erasure.

**Tests.** `repair::old_proofs::b2700_…` failed before, with a word 5.0 s old. The seed is now an ordinary test, but it had stopped showing the bug after an unrelated change, so it proves nothing.
