# B5511: a server skipped its wait if the admission overtook a steward's list

**Found by** a model, in the output of B5406's script, which passed. In each of two runs, one or two of the 48 servers that were off had joined.

**Cause,** by reading. Both voters make a server wait before they vote. But the first could get the decided table before the second one's list. For that moment its roster had the server as joined, and one that has joined never waits again. So it took its own tags back, and the majority was gone for good.

**Fix.** A steward gives way on a server that its own list has waiting only once its roster has said otherwise for 5 s.

**Cost.** Such a server can still be in some rosters for a moment. A list that is over 5 s late still lets it in.

**Test.** `steward::steps::tests::b5511_…`.
