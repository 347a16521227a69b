# B5460: a seal's copy could pass the limit for publishes whenever any holder was slow (fixed in part)

**Found by** a second reader, a model, from reading [B5381's fix](b5381-a-seal-finds-no-stand-in.md). It was not reproduced, and has no test of its own.

**Cause.** The fix took any error of one call of a second, to a rightful holder of any house, for a loss. A seal's copy could then fill a full house to 80%, where OPS3 says 55%. Uploads keep the limit, and the repair reserve is untouched. The reader saw no way to store new content with it.

**Fix.** Only a stand-in may pass the limit, and only for a silent holder of its own house. A full rightful holder makes no further call.

**What remains.** A slow holder counts as silent, and OPS3 still has this exception. Try having the seal wait for repair instead.
