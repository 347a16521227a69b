# B1560: a withdrawal stranded another steward's pledge

**Found by** a model tester, on real processes.

**How it showed.** A withdrew in the second that B backed the change. B stayed pledged and signed no snapshot, so the later loss of A ended all decisions.

**Cause.** A backer is free until its own pledge, and only a rival's signature released one that had pledged.

**Fix.** When a pledge has lost its majority, every steward that is not pledged to that change moves to a later round. Once those left are no majority, the change cannot win in that round or an earlier one, and the pledge lapses. As with a signature, a server must first have the votes that this rests on.

**Not chosen.** Finishing the change on B's pledge alone would let one steward make any change. Releasing B on A's withdrawal alone could fork the chain, since C may have signed. So while C is down B stays pledged, and A can still finish the change.

**Tests.** `a_pledge_is_released_once_no_majority_can_complete_it_and_not_before`; `handovers::a_sound_majority_goes_on_wherever_a_backing_is_withdrawn`.
