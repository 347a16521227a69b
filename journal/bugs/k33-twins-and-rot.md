# K33: two blocks at one position, and rot that is found late

**Found by** an earlier review, in [repair](../repair.md).

## Two blocks at one position (fixed)

It had never been tested, for want of a pair. A block's proof may end in any hash, so a search with distinguished points found one in 5 billion tries, about two minutes of one core. So anyone with a pass can make one too.

**How it showed.** After a holder's loss, one block stayed at two copies. Worse, an honest holder that had only one listed the position and could not prove the other, so its peers took it for a cheat and ignored all its copies for a day.

**Cause.** Repair names blocks by position, and a pull gives the first block there.

**Fix** (`repair/twins.rs`). Whoever holds a pair asks the other keepers to prove both, at each survey of that position. When a proof fails, the new call `Twins` asks for the other block's address.
If there is one, on either side, the missing block is sent as a write-back and nobody is blamed. A cheat cannot use this: a twin for a given block takes 2^64 tries.

**Cost.** One new call, which 0.4 answers with "unknown", and one more walk of the index in a survey. A holder on 0.4 can still blame or be blamed.

**Tests.** The four in `repair::twins` fail without the fix. The cheat in `a_server_that_keeps_its_index_and_drops_its_data_is_replaced` now makes up twins.

**Left.** If one of a pair loses all three copies at once while the other has some, the search for lost columns takes it for present. The stripe then has 23 columns of which it needs 16.
Seeing that would take a disk read for every column that is checked. There is no test, as it needs a pair from two stripes that can be decoded, which costs thousands of times more to find.

## Rot, and B7's writes that are lost late (open)

A device that drops one block, at a time of its choosing, shows that only when this block is read. So to find it within P4's 30 minutes, every block must be read in each 25 minutes or so, for ever.
For a full-size store of 8 million slots that is 200 MB/s, which is all that a hard disk gives, and leaves nothing for readers. Reading new copies back a second time only moves B7's 20 s.
So no fix is possible on such disks. Wide damage is found in seconds, by the watchdog's random reads and the scrub's 16 blocks a second, and the first find hurries the scrub.

**Test.** `known_bug_k33_b7_one_bad_block_on_a_full_size_disk_is_found_in_time`, a unit test of the scrub's pace.

## Later

Writes that are lost within a day are now found in ten minutes at most ([B7](b07-lost-writes.md)), and the scrub reads the device ([B290](b290-scrub-reads-the-cache.md)). Rot in an old block on a large disk stays as above.

The pair's case has a test of its cause: `known_bug_k33_one_that_has_no_copy_is_not_taken_for_the_other`. A fix was designed and not built: the search would ask a holder for `Twins` before it counts a column, and decode one that is hidden.
Its test needs a twin of a block in a real stripe, which takes about 2^36 tries against a table of 2^28 real positions.

## The pair's case (fixed)

**Fix** (`restore_hidden`). The search need not read a disk after all. Each slot's hint is in memory, and two blocks at one position have different hints.
So the search also asks the first holder `Hides`, by address. If that names a true twin, the searcher decodes the block and sends it to the holders.

**Cost.** One more call for each batch of columns and first holder. A holder on 0.6 answers "unknown", and hides the block as before.

**Test.** `repair::twins::k33_…` loses the block with its holders, and from their disks alone. It failed without the fix. It replaces the expected failure, which asked `Holdings`, a call that the search does not make.

**Finding the pair.** Stripes that differ in their last four bytes cost about 100 compressions each. A table of 2^30 of their positions, and 5 billion forged blocks, took three minutes on four cores. A first search with half the table had no luck in 60 billion.

## Rot and B7: closed as a limit

This is the argument for a second reader.

**Nothing but a read shows it.** The device reports no error, and the block's digest, index entry and hint are intact. A proof, a scrub and a reader all come down to reading that slot. A sample of `n` of 8 million slots finds one bad block with chance `n` in 8 million, so there is no shortcut.

| Option, for 8 million slots (calculated) | Found within | Read each year | Why not |
|---|---|---|---|
| Today: 16 blocks a second | 6 days | 19 TB | |
| In slot order, for about the same disk time | 6 hours | 430 TB | It still misses 30 minutes twelvefold, for 23 times the wear and processor time |
| As fast as P4 would need | 25 minutes | 6,200 TB | It takes 200 MB/s for ever, which is all of a hard disk |
| Parity within one disk | 6 days | 19 TB | It mends a block without the network, and finds none sooner |

**What the week costs.** Take a disk so bad that one block in 10,000 is rotten and not yet found, and let a tenth of the holders die. A copy is then missing with chance 0.1001, not 0.1, and a stripe is 3% likelier to be lost. Damage of that size is also found in about ten minutes, and the first find hurries the scrub.
Only a single bad block takes the week, and that leaves its stripe 71 of 72 copies.

**The promises.** OPS2 says that rot is found and repaired, and gives no time. P4's 30 minutes are checked from the loss of a server or a disk. If a second reader holds that they also run from one silent fault in one block, then P4 is broken on large disks, no fix exists for hard disks, and the row must stay a known issue.

The expected failure stays, to pin the pace. [The reference](../../docs/reference/storage.md#what-repair-cannot-see) states the limit.

## A second model reader's verdict

**No fix is possible and no promise is broken, so K33 and B7 are limits.** Only a read finds one bad block, and 295 GB in 25 minutes is all of a hard disk.
P4 runs from the loss of a server. Rot has its own promise, OPS2, which gives no time, and the page that states C1 gave the scrub's pace beside it before now.
