# B1021: three dead middles take a whole visit (open)

**Found by** a model tester: with 3 of 60 servers down, 6 MB took 194 s.

**Cause.** A guard and a day fix three middles, and only silent ushers led to another guard.

**Tried, and taken out.** The visit took the same detour as for ushers, once each of its middles had failed after 3 s with no leg. The same fetch then took 13 to 15 s. But R8 says that no middle's refusal changes a visit's link.

| Option | Why not |
|---|---|
| That detour | Three middles together, 1 in 1,000 for a spying tenth, could show a visitor to its next guard (R8) |
| Six middles | A guard that breaks legs would find one of that tenth 47% of the time, not 27% (R9). Calculated |
| Replace a middle on the stewards' word | That is today's rule, and takes a grace period. A quicker list of suspects was not tried |

**Test.** See `visits::one_guard::known_bug_b1021_…`.
