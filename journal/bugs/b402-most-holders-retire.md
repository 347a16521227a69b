# B402: when most holders retire at once, `retire` waits without end (open)

**Found by** the core's tester, a model. 24 of 30 holders retired, and the other six had room. After 200 s about 20 still had 1 to 10 blocks each. With 16 of 30, all ended within 31 s. Nothing is lost.

**Cause.** A retiring holder stays on the ring until it is switched off. A block goes only to its 20 candidates, and for some blocks fewer than three of those stay.

**No fix was built.** These were weighed, by reading:
- *Hand over to holders past the candidates.* Those refuse the block, and readers do not look there. So "safe to switch off" would be said of copies that nobody finds until enough others have left.
- *Finish with fewer than three copies.* That trades a wait for a risk of loss.
- *Take retiring holders off the ring.* This removes the cause, and needs the same new roster format as B401.

**Test.** `retiring::known_bug_b402_most_holders_can_retire_at_once_if_the_rest_have_room`.
