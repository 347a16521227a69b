# B5460: a seal's copy could pass the limit for publishes whenever any holder was slow (fixed in part)

**Found by** a second reader, a model, from reading [B5381's fix](b5381-a-seal-finds-no-stand-in.md).

**Cause.** The fix took any error of one call of a second, to a rightful holder of any house, for a loss. A seal's copy could then fill a full house to 80%, where OPS3 says 55%. Uploads keep the limit, and the repair reserve is untouched. The reader saw no way to store new content with it.

**Fix.** Only a stand-in may pass the limit, and only for a silent holder of its own house. A full rightful holder makes no further call.

**What remains.** A slow holder counts as silent, and OPS3 still has this exception. In the simulator, a holder was paused with 9 copies of an upload, and the seal took its house 4 copies past the limit. The room was back one grace period after it resumed.

| Tried or weighed | Outcome |
|---|---|
| The stand-in says "busy", so that the seal waits for repair | Built, and not kept. B5381's test fails again. Repair begins only after the grace period, which is far longer than P3 lets a fault add |
| It does so only for the first 30 s of a silence | Not built. It makes the key later to save room that comes back anyway |
| Uploads stop short of 55%, and seals may use the rest | Not built. One large upload can have more on the silent holder than any such margin |

**Tests.** `repair::stand_ins::b5460_…` holds the excess to the silent holder's copies, and sees it go. `known_bug_b5460_…` shows OPS3 broken.
