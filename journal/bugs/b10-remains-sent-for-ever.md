# B10: a holder sent the same blocks without end

**Found by** the storage tester, a model. After a cancelled publish and one restart, repair sent 3,274 blocks for 86 copies in two minutes, and stored none.

**Cause.** The restart made the copies permanent (K36). Receivers fetched them, turned them down, and only lowered their priority.

**Fix.** A holder that has sent a block four times runs the receivers' own test on it (`repair/unwanted.rs`). If it fails, the block is kept and no longer offered. The test is repeated after a grace period,
and then less often, but at least every ten minutes. The same script now sends about four blocks for each copy, and then none.

**Cost.** A saved block whose whole stripe was out of reach is offered again up to ten minutes late. The room of such remains is still not given back: nothing proves that they are unsaved.

**Test.** Simulator: `repair::retiring::a_holder_stops_sending_the_remains_that_a_restart_made_permanent`.

**Turned down.** Having receivers refuse the offer. The sender would go on to every fallback, and each would fetch the block once.
