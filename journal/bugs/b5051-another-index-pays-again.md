# B5051: after an upgrade, an unfinished folder was paid for again in full

**Found by** two model testers, on real processes: 18 tokens for a folder of 9.

**Cause.** A checkpoint hashed the whole stream, with the search index. Another version builds another index, which looked like another source, and PUB16 then demands a fresh start.

**Fix.** A folder's records also hash the stream without its index. If only that matches, a rehearsal lays the folder out under the old salt, and counts the paid loads that it no longer needs. So the quote is exact.
Records of 0.7 and 0.8 lack that hash. For them, either every load that went up must still be needed, or every load that holds nothing but files.

That still paid for the load with the index again: 10 tokens for the tester's folder of 9. So an index that differs only in its version's mark takes the earlier mark, and nothing is paid twice. Its searches then say what they would have said of 0.7's.

Going on with any changed folder was considered, since each piece of a tree has a salt of its own, and the key tests no guess at an old piece. It would have narrowed PUB16, so it was not built.

**Limits, for checkpoints of 0.7 and 0.8 alone.** An edit in the one load that has both the last file and the index, or a new name, is told from a new index only by [the disk's times](b5422-an-edit-passed-for-a-new-index.md).
A try that was killed when it had begun the index's load, but not an earlier one, starts afresh. So does a folder of under 512 KiB, whose salt depends on its index.

**Also.** The quote compared a folder's size with its stream's length, which is longer. So it counted the last paid loads as lost, and said up to a few tokens too much. It now goes by the stream.

**Test.** `passes::paying::other_index`, and `b5051_…` in the SDK's `source::ticket`.
