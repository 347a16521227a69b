# B159 and B160: a reporter with one circuit cannot publish, and many fetches hold up a small one

**Found by** the load tester, a model. Both are in 0.4 too.

**B159.** With a tenth of a full network paused, a reporter was left with one circuit or none, and could not publish in 5 runs of 5. Each middle there carried only one `desk` circuit.
By reading, `Stock::second_courier` gives nobody if the circuit that is left is the short-lived one, and never draws again for a courier that is dead. Drawing again must not let the first courier choose its partner (R9).

**B160.** On `pocket`, 10 KB took 148 s beside 30 large fetches (82 s on 0.4), because fetches share the lane evenly.

## Fixes

**B159.** Both causes were real. The second courier is now drawn for whichever circuit is left. Three are drawn at once, of different operators, and one that fails goes to the back.
Drawing again without limit would let the first courier refuse until its partner came up.

*Cost.* A lone courier can choose its partner among three, where it had one. With two circuits it already meets those of five other paths. A client with no circuit at all still cannot publish.

*Tests.* `transfer::one_circuit`, which also checks that no fourth is asked.

**B160.** A new fetch went first for one slice of 4 KiB, and then waited a whole round for each further one. Now a fetch that has asked for under 64 KiB goes before larger ones, which take turns as before.

The first version put first whichever fetch had read least. It passed the test, but on real processes 10 KB took 55 and 65 s, as the large ones had only just begun. The test now has that case.

*Cost.* Each small fetch holds the large ones up by its own length.

*Test.* `slow_lanes::a_small_pocket_fetch_takes_under_a_minute_beside_many_large_ones`.

## A reporter with no circuit

Five reporters fill ten middles that carry one `desk` circuit each. When both of one's middles fail, the other four keep two circuits each, and it has none.
We first thought that it could not be served, since no middle may know which circuits share a client. But a middle need only know that a leg is a second one, which the length of its tails shows anyway.

*Fix.* On fast lanes a `Rank` frame marks the short-lived leg. A client that was once served, and has now been refused for 6 s with no cell, marks its first leg as in need. A full middle then ends its newest second leg (`relay/second_legs.rs`).

*Cost.* One new frame, which 0.6 ignores. The other reporter keeps half of its lane. An altered client can falsely claim the need, as it could already claim a failed guard to push fast lanes out.

*Test.* `capacity::b159_…`, which was expected to fail until now.

Checking the three partners against R9 found [B280](b280-lone-courier-redraws.md).
