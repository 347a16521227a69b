# B3: saved files were "not found" after fast growth

**Found by** the storage tester and the operators tester, both models. With every server up and repair capped, each fetch failed after 50 larger servers had joined 12.
Publishes failed too, for want of randomizers.

**Cause.** Every search stopped at the first 10 servers of each house. Newcomers take their share of the ring at once, and pushed the old holders past that.

**Fix.** Each holder can list the parts of the ring, by a position's first 16 bits, where it has copies without being a candidate (`displaced.rs`). A server asks all holders for these lists when
the usual places fail it, and then asks those who have something there. Reads, seals, picks, `check` and the test of unpaid copies all use them. It depends on no date, no history and no limit on growth.

**Cost.** After a miss, one small call to every holder, at most every 5 s (20 s in a large fleet) unless the roster changes. The call names no block, and the list is empty at rest. A holder that lies in its list is asked for
blocks that the rightful holders lack. Holders on 0.4 give no list, so upgrade before growing tenfold.

**Tests.** Simulator, in `repair::growth`: `a_file_is_read_in_time_however_fast_the_ring_grows` and `a_file_is_saved_with_randomizers_that_have_not_moved_yet`.

| Turned down | Why |
|---|---|
| A deeper search | Any depth is a limit on growth, and each read of a wrong key would cost that much |
| Asking every holder for the block | Tells all of them what is read, and any reader could cause 2,000 calls a block |
| Rebuilding older rings from dates of admission | A resize, a move or a new steward resets those dates |
| Letting newcomers' points grow as blocks move | Stewards would have to trust holders' reports of progress, and full founders would get relief late |
