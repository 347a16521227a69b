# B1021: three dead middles took a whole visit

**Found by** a model tester.

**How it showed.** With 3 of 60 servers down, 6 MB took 194 s.

**Cause.** A guard and a day fix three middles, and only silent ushers led anywhere else.

**Fix.** Once all of its paths have failed, the visit's link builds legs to the middles of the steady paths, through its own ushers (`paths::fallbacks`). The link does not change (R8). Whoever forces the failures gains no choice (R9), since a stalled visit's fetches went to those same middles before, with no usher. A refusal for lack of room does not count. A megabyte takes 5.3 s with three killed middles, and 8.4 s with frozen ones.

**Cost.** A guard that forces this knows six candidates for the middle, as on steady circuits. The couriers are still drawn anew, so more of them see a part of the fetch.

| What failed | Why |
|---|---|
| A detour by the next guard, as for ushers. It was built, and took 13 to 15 s | Three middles together, 1 in 1,000 for a spying tenth, could show a visitor to its next guard (R8) |
| Six middles of its own | A guard that breaks legs would find one of that tenth among them 47% of the time, not 27% (R9). Calculated |

**Tests.** `visits::one_guard::b1021_…`, which also checks the link and the middle.
