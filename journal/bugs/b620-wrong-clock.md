# B620: a wrong clock left feeds unconfirmed

**Found by** the model that wrote the broadcast.

**How it showed.** With a clock that was over five minutes wrong, no index counted.

**Cause.** Only the client's clock could tell a fresh index from a replayed one.

**Fix.** While indexes of another time arrive, the client asks its couriers for the time, after a random wait. It takes what four operators agree on, for feeds alone, and forgets that when its own clock jumps.

**Turned down.** Believing the index's own time: a guard could replay old ones, or pick an hour whose panel is its own. Stewards sign only hourly, and that can be replayed too.

**Cost.** A guard and four lying couriers can now pass an old index off as fresh.

**Still open.** The index of 50,000 feeds takes half an hour to reach a steady link.

**Test.** `feeds::hiding::a_reader_whose_clock_is_wrong_…`.
