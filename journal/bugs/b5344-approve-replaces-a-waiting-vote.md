# B5344: `steward approve` replaced the steward's own waiting vote

**Found by** a model tester, on real processes.

**How it showed.** A steward voted to give two servers one operator label, and then approved its queue, which had that volunteer's change of bandwidth. The vote on the label was gone, with no word.

**Cause.** A steward has one vote on a server, and an approval builds on what is listed.

**Fix.** The steward refuses a volunteer's change, by `approve` or by `second`, while its own change to that server waits, and says what to do. Approving what is in force already leaves the vote alone.

**Left.** A waiting vote still ends, with no word, if the other stewards decide any change of that server first.

**Test.** `stewards::decisions::b5344_…`.
