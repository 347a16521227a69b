# B1021: three dead middles take a whole visit

**Found by** a model tester: with 3 of 60 servers down, 6 MB took 194 s.

**Cause.** A guard and a day fix three middles, and only silent ushers led to another guard.

**Fix.** When no leg has had a middle for 3 s, and each middle has failed after that for another reason than room, the visit takes the same detour as for ushers. The same fetch took 13 s.

| Option | Cost |
|---|---|
| Six middles | A guard that breaks legs finds one of a spying tenth 47% of the time, not 27% (R9) |
| **The detour** | Three middles together, 1 in 1,000 for that tenth, can show a visitor to its next guard. R8 now says so |

Nine dead middles can still take a visit.

**Test.** See `visits::one_guard::b1021_…`.
