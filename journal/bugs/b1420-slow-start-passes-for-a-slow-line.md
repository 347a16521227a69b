# B1420: a long line passes for a slow one (VIS1)

**Found by** a model tester, as a lead: a visit fell to a ninth of its rate at 800 ms, and ended at 1.2 s.

**Cause.** `LineMonitor` excused TCP's slow start only if each second brought 2.5 times the last. TCP doubles once in a round trip.

**Fix.** A window lasts at least three round trips. A line that is both long and slow takes that much longer to step down.

**Test.** See `visit::line::tests::b1420_…`.
