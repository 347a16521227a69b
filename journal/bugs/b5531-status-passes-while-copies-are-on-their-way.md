# B5531: a holder said that it owed nothing while its copies were on their way

**Found by** [the simulated year](../a-simulated-year.md). The status passed while 39 of 312 blocks lacked a spare copy that was due.

**Cause.** The bookmark in memory moves past a step's copies, up to 1,024, before they are given, and the holder judged its debt by the bookmark. With keepers that did not answer, that could last for any time.

**Fix.** It judges by the first copy that is still in hand. That costs nothing.

**Left.** The copies of new blocks wait in a queue that the status does not show.

**Test.** `raids::lifetime::b5531_…`.
