# B1980, B1981, B1984, B1986: what the second fixes to exclusions and margins broke

**Found by** a model tester of those fixes.

**How it showed.** `*/Иван.txt` let a zip's member out, and `**/a [1].txt` a loose file. `a.zip.sha256` passed for an archive. A phrase was missed over a footer such as `1/3`.

**Cause.** Only a leading `**` counted as reaching into any archive. Any ending could follow `.zip`. A line with no letters could never repeat.

**Fix.** Any leading star counts. Only known endings may follow. Such lines are compared without their digits.

**Left.** A zip with `Müller.txt` in UTF-8 also stops a bare pattern with letters outside ASCII, since the listing does not say which names were guessed. The error gives the way round it.

**Tests.** More cases in `excluding::b1503_…`, `b1730_…` and `quotations::b1722_…`.
