# B234: a full holder with an old disk told nobody of its loss

**Found by** the second history tester, a model, by reading. The simulator confirmed it. It was not tried on the real programs.

**Cause.** A holder with only its reserve left took every gap for a block that it had had no room for. Copies that only fallbacks shared with it then waited for their sweep, which comes about every 32 minutes.

**Fix.** It reports gaps after a start like any other holder.

**Cost.** Restarting a full holder now usually makes the others survey its part of the ring once, as any holder that missed a write does.

**Test.** `repair::healing::an_old_disk_that_is_full_gets_back_the_blocks_that_only_fallbacks_have`. Six blocks stayed short without the fix.
