# B402: when most holders retire at once, `retire` waits without end

**Found by** the core's tester, a model. 24 of 30 holders retired, and the other six had room. After 200 s about 20 still had 1 to 10 blocks each. With 16 of 30, all ended within 31 s. Nothing is lost.

**Cause.** A retiring holder stays on the ring until it is switched off. A block goes only to its 20 candidates, and for some blocks fewer than three of those stay.

**No fix was built.** These were weighed, by reading:
- *Hand over to holders past the candidates.* Those refuse the block, and readers do not look there. So "safe to switch off" would be said of copies that nobody finds until enough others have left.
- *Finish with fewer than three copies.* That trades a wait for a risk of loss.
- *Take retiring holders off the ring.* This removes the cause, and needs the same new roster format as B401.

**Test.** `retiring::known_bug_b402_most_holders_can_retire_at_once_if_the_rest_have_room`.

## Fixed

The first option's objection no longer held, since readers now ask for displaced copies. When a survey finds no place for a block, the next ones go through the first 64 holders of each house, and those take repair's copies. Publishes still may not go so far.

**Cost.** In a full network, a block that has no place is asked about at up to 128 holders. A retirement can still wait if fewer than three of those stay.

**Tests.** `most_holders_can_retire_at_once_if_the_rest_have_room` and `blocks_whose_candidates_all_retire_go_to_further_holders_and_are_read_there`, in `retiring`.
