# B2200: after a large growth, a tenth destroyed files, and `steward status` passed

**Found by** a model tester, on real processes.

**How it showed.** A nearly full fleet of 12 grew to 60. Status passed, six of the first eight holders were killed, and 4 of 4 files were lost.

**Cause.** The check for B1002 went by the ring points that are listed, and not by where blocks lie. It asked only the large holders, and took a copy on any other for safe.

**Fix.** Size has left the rule. A holder counts what it has out of place on under two rightful holders. Status asks holders of every size, and fails if a tenth of them has much of that.

**Left.** The files are still at risk until they have moved. Six holders were half of the fleet that stored them, and admitting others cannot move a block at once. So that part has no fix, short of refusing volunteers who would end the risk sooner.

**Cost.** Status asks up to 128 holders, where it asked 64. It can miss founders that are under a fiftieth of a fleet of thousands.

**Tests.** `repair::uneven::b2200_…` and `safety::tests::b2200_b2220_…`.

## A second reader on "no fix"

**It holds for the files.** At the moment of an admission no byte has moved, so whichever servers could destroy a file before still can. No rule of placement or repair changes that, and `known_bug_b2200_…`, which kills at that moment, can never pass.

**It does not show that P3 must be broken.** Stewards could admit in steps, each once status passes, so that a tenth is never too many of the founders. That keeps the letter of P3, and leaves the same deaths fatal for longer. So it is rightly advice and not a rule.

**The window could be shorter.** It ends when two copies of nearly every block have moved, in no order, at the lowest priority. Moving one copy of each block first would make the files safe after about a third of the traffic. That is by calculation, and is not built.
