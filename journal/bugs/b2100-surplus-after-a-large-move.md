# B2100: surplus copies stayed after a large move

**Found by** a model, in the simulator, when one more idle task in each server changed the order of events.

**How it showed.** `repair::uneven::what_0_6_left_on_the_largest_tenth_…` ended with 1,748 copies for 1,728. Its plot left surplus on 2 of 12 seeds: 42 copies and 8.

**Cause,** from a trace of every offer, fetch and removal. A rightful holder is full for a few seconds, until its own surplus goes. A fallback that surveys meanwhile finds itself among the best three, and stops watching.
Another holder then moves the block to the rightful one. Nobody tells the fallback, until its sweep comes by after half an hour.

**Fix** (`report_moves`). A holder that has said "full" within the hour, and then takes a move, nudges that segment's fallbacks. None of 16 seeds leaves a surplus now.

**Wrong guess.** `Returns` was blamed by reading. No such copy had been fetched twice, and switching it off changed nothing.

**What failed.** The mover first told the fallbacks that it had seen with the block. It stops asking once it knows of three copies, and 3 of 16 seeds still left 1 to 6.

**Cost.** About 17 small calls for each segment that such a holder takes. One that restarts with more room has forgotten that it was full, so there the sweep still does it.

**Test.** `repair::uneven::b2100_…` fails without the fix, on both seeds.
