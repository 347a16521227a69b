# B5002: real last copies were refused beside free room

**Found by** a model tester, on real processes. Twenty holders of four operators were 55% full. After seven were lost, 123 of 2,328 blocks stayed at one copy, with the disks 80% full.
Four outages that lost nothing had the same effect on the next loss of a tenth. The advised restart did not help.

**Cause.** Every last copy was charged to its source's operator, and a full holder took only 2.5% of its slots from each. That charge outlasted the outage, the copy and restarts.

**Fix.** [Free last copies](../free-last-copies.md) has the options.

- A last copy is free if other operators have 16 columns of its stripe. So a tenth's loss, or any outage of that size, is charged to nobody.
- If an operator's budget is used up all the same, its holder asks for such a block to be rebuilt. The receiver then checks the stripe, and copies the block.
- For an hour after losses that may have left one operator the last copies of an eighth of the ring, that operator may use the whole reserve.

**Cost.** A last copy takes 24 to about 100 more small questions. After so large a loss, an operator that is left alone can fill the reserve with invented blocks, within its budget of four disks (B551).

**Tests.** `repair::last_copies::b5002_…` (six).

## After a restart, or an hour

That last rule rested on a holder's memory of the hour. In the simulator, 11 of 20 holders were revoked. With the rest restarted, 496 blocks stayed single and all nine refused. With their disks read-only for 65 minutes, four refused.

**Fix** (`repair/left_alone.rs`). A holder now also asks the roster. Gone are the holders that are silent, and as many as the latest revocations outnumber the admissions since. An operator is left alone if its share of the ring, times the square of the share that is gone, is an eighth. That takes over a third of the holders.

| Option | Outcome |
|---|---|
| Remember it for 30 days while the lost stay away | Built first. It ended the refusals after an hour, and not those after a restart |
| Stewards remember it, as they do charges | Not built: two more calls, and a restart of everything loses it |
| Keep the earlier roster on disk, as for B5404 | Not built. Nothing says when it may go |
| **Work it out from the roster** | No memory and no call. It holds for a holder that was down at the time |

I first wanted no block single in the delayed case too. But the disks cannot hold all copies there, and third copies from the sources that retried first took the room. 302 stayed single, with no other operator's slot free.

**Cost.** In a fleet that has shrunk by over a third, a large operator can fill the reserve with invented blocks until the fleet grows again (B551). The order of the table's rows is not signed, so a server that hands over a table can shift it.

**Left.** The roster gives no size or house of a revoked server. So it misses the loss of a few large holders, and takes replacements with no room for a remedy. `known_bug_b5002_…` shows the second.
