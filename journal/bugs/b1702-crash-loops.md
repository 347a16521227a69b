# B1702: a holder that crashed again and again was never dropped

**Found by** a model tester, by reading. Another showed it on real processes.

**How it showed.** In the simulator, a holder that ran for 4 s in every 49, or 1 in 11, stayed on the roster. Its blocks had two copies nearly all the time, and were never repaired (P4).

**Cause.** One answer made a steward forget all of a server's silence.

**Fix.** Silences add up (`steward/lapses.rs`). Each second between two answers in a row makes up for four. At four silences that still come to a grace period, the server is listed, and it stays so until it has made up for them. That takes a quarter of a grace period, so it does not come and go on the roster.

**What failed.** Three silences were too few: `stewards::short_absences_change_nothing` has that many. With no least number of silences, a server that came back from an outage and restarted once would be dropped at once.

**Cost.** A server that is up for over a fifth of the time stays present, as before. One that is up once in each grace period is dropped after three of them. The sums are in a steward's memory.

**Tests.** `repair::crash_loops`, which fails without the fix.
