# B3020, B3021, B3320 and B3321: a visit gave up sound legs, and lacked spares for failed ones

**Found by** tracing real visits, and the last two while fixing the first. [The decision](../spares-and-handovers.md) has the figures.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| B3020: with no fault, a leg was given up every 14 to 25 s | The middle said "no tail" 450 ms after it had asked the next courier. A real dial and handshake take 0.3 to 0.65 s at 80 ms | It waits twice the leg's round trip, between 450 ms and the lead, and only while a courier is still being asked | `circuit::tests::b3020_…` |
| B3021: after a failed usher or middle, often no spare took over | Paths that had never failed came first, so lost spares were replaced by some that shared a relay with the running legs. A spare with no standby did not count, so the client waited 3 s, and then for a beat | `link/spares.rs` keeps pairs that share neither relay. Any built leg counts, and waits for its standby | `visits::spares` |
| B3320: a takeover in the 4 s before a step took 2.8 s more | The order for the smaller tail was urgent, and took the leg's first cell. Only that cell can start a standby | The first cell is always the standby's | `circuit::tests::b3320_…` |
| B3321: a read that met a change of tail was asked again a round trip late | The dispatcher took the old tail's last cells to last as long as an answer takes. On real links the change is announced with 9 to 16 cells left, and an answer takes 17 | It takes off the shortfall, and asks the next tail for the rest at once | `dispatch::tests::b3321_…` |

**A wrong step.** Once any built leg counted as a spare, a line with a round trip of 0.6 or 1.2 s lost its visit: the wait for a leg's first cell was fixed, and only the lack of spares had hidden that.
`one_guard::b1113_…` caught it. The wait is now at least what the leg's own handshakes took.
