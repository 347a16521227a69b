# B5460: a seal's copy can pass the limit for publishes whenever any holder is slow (open)

**Found by** a second reader, a model, from reading [B5381's fix](b5381-a-seal-finds-no-stand-in.md). It was not reproduced, and has no test.

**Cause.** The fix takes any error of one call of a second, to a rightful holder of any house, for a loss. A seal's copy can then fill a full house to 80%, where OPS3 says 55%. Uploads keep the limit, and the repair reserve is untouched. The reader saw no way to store new content with it.

**To try.** Want the silent holder to be of this house, in `is_last_stand_in`. Test it with a holder that ignores only `FreeRoom`. If an exception remains, OPS3 is still not kept, so also try having the seal wait for repair.
