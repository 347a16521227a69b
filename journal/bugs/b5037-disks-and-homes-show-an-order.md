# B5037: a disk gave the order of tokens and notices, and a home the moment of its last publish

**Found by** a model tester, on real processes. One image ordered 98% of the pairs of spent tokens, and all notices. The times of `saved-tokens` were those of the last key.

**Cause.** Each write copied the emptiest page to a new one, with the new records, and left the old page whole. A page that had filled held records that came together. A client rewrote its tokens hourly, but not when it stopped.

**Fix.** [New records are mixed into random pages, and freed pages are erased](../mixing-records.md). A client writes its tokens anew when it stops.

**What remains.** A client that is killed, or seized while it runs, shows a publish of the last hour. A server's files show a write of the last minute.

**Tests.** `b5037_…` in `records::mixing` and in the end-to-end `paying`.
