# B5001: with 20 servers or fewer, `steward status` passed however many blocks were short

**Found by** a model tester, on real processes.

**How it showed.** The stewards of 20 servers revoked two at a time, each time once the status passed. It passed with 96% of the blocks short, and files were lost. In larger fleets it said 26% for 38%.

**Cause.** The check returned at once if a tenth was under three servers, which skipped the later tests for short blocks and silent holders. Its figure was a share of copies, and a short block has fewer.

**Fix.** Every holder reports how many of its blocks have one, two and three copies, so the sum gives blocks. The status fails for one short block, in a fleet of any size. A holder that has not counted since a loss says so, and that fails too: the status could otherwise pass in the moment after a revocation. A retiring server's copy counts as a copy. See [the decision](../a-status-that-is-true.md).

**Cost.** The status fails after every loss, however small, until it is repaired.

**Left.** A holder that restarts reports no block as short until its first sweep has found it. Its co-holder still reports it, unless both restart together.

**Tests.** `status::b5001_…` (end to end), `counts::tests::b5001_…` and `safety::tests::b5001_…`.
