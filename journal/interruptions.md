# Pauses and suspicions that cost more than their time

## A fetch on `pocket` that lost three minutes

**Problem.** Both large runs had one. It came back with 3,000 clients on one machine, as a fetch that lost 77 s.

**Cause.** A read's wait was excused by the bytes that its courier still owed. A block that had overtaken it stopped counting as it arrived, and a block
takes 16 s there. So the read was moved, and then its honest courier was distrusted. With four of six paths dead there was no spare, and the circuit idled for good.

**Choice.** The excuse is now the most that was ever ahead of the read. And distrust expires: a circuit that is still there after 12 s gets errands again,
and waits twice as long each further time. A longer limit alone would have hidden this case and kept the kind. The price is that a real liar, when it
cannot be replaced, spoils a few reads now and then.

With 4,000 clients and 1 MB, and three middles and three couriers lost after 30 s, the worst of each of three runs was 8.8, 10.9 and 13.8 s. That machine ran six networks at once.
With three networks of 3,000 clients and 500 KB, the worst fetches were 2.5, 2.6 and 2.7 s, against 6.3, 7.7 and 77 s before. Each raid had its own random victims.

## A pause of the client's own line

**Problem.** When the line came back, whichever link was heard first won. And links that were silent were replaced at once, by new guards.
In the simulator 31 of 36 readers changed guard or dialled one, after pauses of 0.3 to 1.5 s.

**Choice.** A frozen guard and a paused line differ in how soon a warm guard answers its ping. So the active guard now gets 75 ms after that answer, plus twice
what the answer took beyond 150 ms. A prompt answer still ends within the patience, so a frozen guard is left as soon as before. None of 108 simulated
clients reacts now, and none of 36 real ones. A longer patience would have done the same, and added a second to the main figure.

**The price.** A client whose three guards all freeze at once dials a fourth about 2 s later than before.

**Also needed.** Couriers stop sending half a second after our cells do, so circuits are not judged for a round trip after a pause.
