# B790: servers lend to visits by bandwidth alone (open)

**Found by** [a rush on a debug build](../sharing-a-rush.md).

**Shown again.** Twelve real servers shared one core of a busy machine. Visitors came within 30 s, and each fetched 1 MB. Each row is one run. Every file came, and was right.

| Build | Visitors | Median, worst from the launch, s | Steady readers' worst, s |
|---|---|---|---|
| Release, ports of 125 MB/s | 150 | 7.7, 32 | 8 |
| The same | 320 | 55, 81 | 15 |
| Release, ports of 8 MB/s | 320 | 31, 50 | 5 |
| Debug, 125 MB/s | 200 | 36, 60 | 19 |
| The same, with the attempt | 200 | 39, 72 | 14 |

**Cause.** Servers lend more than their processor carries. In the second row only 19 fetches ended in 40 s. Lending less, by narrower ports, was quicker.

**Tried and failed.** A server whose timers were 40 ms late three times in ten cut its planned room for visits' links by a twentieth each second. The stall stayed, so this was not kept. It ends loans only on marks, which is probably too late.

**Test.** `visits::starved::known_bug_b790_…`.
