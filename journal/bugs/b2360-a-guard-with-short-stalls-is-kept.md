# B2360: a guard with very short stalls is kept (open)

**Found by** a model tester of the fix for B1960, on real processes.

**How it showed.** With its line down 0.5 s in every 1.5, a guard was kept five times of five. 3 MB took 18 to 20 s, against 5 to 8 with no fault, and 9 to 17 before the usher's cushion and that fix.

**Cause.** It needs a long line. With no added delay, real clients left the guard 12 times of 12, and took 5.6 s. At 80 ms they kept it 3 times of 3, and took 8.6 to 17.9 s, still on `sprint`.
By reading, a visitor has no warm link, and dials others only once its guard is 0.36 s late. Such a stall ends before they answer, and its patience then grows to cover the next.

**Tried.** Three stalls of over 0.3 s within 8 s made the guard unfit. In the simulator, at 80 ms and on four seeds:

| Stalls of 0.5 s in every 1.5 | First and second 3 MB, s | Guards left | Guards that it is linked to after 30 s |
|---|---|---|---|
| On the guard's line, as it is | 11.3 to 15.9; 8.6 to 13.3 | 0 | 1 |
| With the rule | 10.4 to 10.6; 4.4 to 4.6 | 1 | 1 |
| On the client's own line, as it is | 6.5 to 7.0; 6.4 to 8.2 | 0 | 1 |
| With the rule | 9.7 to 10.4; 8.0 to 8.4 | 2 | 3 |

**Why it was not kept.** A visitor with one link cannot tell whose line stalls. Poor Wi-Fi would send it through three guards, and slow it too. That is worse than a fetch that stays well within 60 s.

**Test.** `visits::one_guard::known_bug_b2360_…`.
