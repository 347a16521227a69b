# B159 and B160: a reporter with one circuit cannot publish, and many fetches hold up a small one (open)

**Found by** the load tester, a model. Both are in 0.4 too.

**B159.** With a tenth of a full network paused, a reporter was left with one circuit or none, and could not publish in 5 runs of 5. Each middle there carried only one `desk` circuit.
By reading, `Stock::second_courier` gives nobody if the circuit that is left is the short-lived one, and never draws again for a courier that is dead. Drawing again must not let the first courier choose its partner (R9).

**B160.** On `pocket`, 10 KB took 148 s beside 30 large fetches (82 s on 0.4), because fetches share the lane evenly.

No fix has been tried. B160 has the test `slow_lanes::known_bug_b160_a_small_pocket_fetch_takes_under_a_minute_beside_many_large_ones`, and B159 none.
