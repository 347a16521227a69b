# B5024: the metrics port kept unfinished requests for ever

**Found by** a model reviewer, on real processes.

**How it showed.** 900 connections with an unfinished header took 300 MB of a steward's memory, and kept it.

**Cause.** `axum::serve` sets no timer and no limit on connections.

**Fix.** A connection carries one request of up to 16 KB, and lives 10 s. There are at most 32. One more ends the oldest: refusing it would let idle connections keep Prometheus out.

**Cost.** Each scrape opens a connection on loopback.

**Test.** `volunteer::b5024_…`.
