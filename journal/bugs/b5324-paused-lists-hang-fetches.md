# B5324: a few paused lists hung every fetch

**Found by** the clients tester, a model: with six `list | less` of 130,000 files, a fetch of 7 bytes neither ended nor failed.

**Cause.** A walk reads four pages ahead, with 16 reads each. Nobody polled them while the reader paused, so each kept one of the client's 256 places for running fetches.

**Fix.** Each page is read to its end in a task of its own (`folder/ahead.rs`), and so gives its places back.

**Cost.** A paused list finishes the pages that it has begun, which are four at most. A paused stream of bytes still keeps one place, and a paused `search` those of its snippets.

**Test.** `sdk::b5324_…`.
