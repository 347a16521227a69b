# B212: a guard erased saved files on proofs from holders that had been reset

**Found by** the second operators tester, a model, while trying to break the fix of [B161](b161-stale-proofs.md). Guards waited for room, four small holders got new disks together, and 212 of 504 blocks ended on no disk.

**Cause.** A proof still counted for the whole drain. B161's fix voided it only when holders left the roster, which was one way of several to lose their copies.

**Fix.** No proof is kept. Once nothing more can be handed over, the guard goes through its store again, has three holders prove each batch of 256 blocks, sends what is missing, and removes that batch at once.
A batch that took over two minutes is proved again. This replaces B161's rule, and its cost: a drain now ends however often holders come and go.

**Cost.** The guard and the holders read every block once more, and the guard erases slot by slot.

**Test.** `repair::upgrade::a_guard_asks_again_for_proofs_that_holders_gave_before_they_were_reset`.

**Turned down.** One more whole pass before emptying the store. On a large store that pass takes days itself, and in a large fleet it would never find every holder up.
