# B442: a change that was asked for again is refused as withdrawn (open)

**Found by** the eighth stewards' tester, a model. A volunteer withdrew a change, and asked for it again while Cy was down. A new steward could not second it. It came with B326's fix.

**Cause.** The new steward asks the others, and Cy still has the change as withdrawn. That looks just like B326: one steward has it as wanted, and one as withdrawn.

**Not chosen.** Comparing the stewards' dates would let a wrong clock put a withdrawn change in force. Undoing B326's fix would do so too, and this refusal ends when the volunteer runs `server apply` again. No code was tried.

**Test.** `stewards::withdrawals::known_bug_b442_…`.
