# B620: a wrong clock left feeds unconfirmed

**Found by** the model that wrote the broadcast.

**How it showed.** With a clock that was over five minutes wrong, no index counted.

**Cause.** Only the client's clock could tell a fresh index from a replayed one.

**Fix.** While indexes of another time arrive, the client asks its couriers for the time, after a random wait. It takes what four operators agree on, for feeds alone, and forgets that when its own clock jumps.

**Turned down.** Believing the index's own time: a guard could replay old ones, or pick an hour whose panel is its own. Stewards sign only hourly, and that can be replayed too.

**Cost.** A guard and four lying couriers can now pass an old index off as fresh.

**Test.** `feeds::hiding::a_reader_whose_clock_is_wrong_…`.

## A large index

The index of 50,000 feeds takes half an hour to reach a steady link, or hours on `pocket`. A visit brings it in seconds, but that one expired five minutes after the visit.

**Fix.** From a link's second round on, its guard sends the seals even if rows are still to come. If they do not fit the link's own rows, the client tries those of its last good index, and goes on from them. The seals decide, so nothing more is trusted.

**Cost.** About 700 bytes a minute on such a link. It needs a guard of 0.7. Clients of 0.6 ignore seals that do not fit.

**What is left.** A client that makes no visit must get 250 KB through its padding. Meanwhile it says `unconfirmed`, which is true, and looks its feeds up. That is now a limit in feeds.md. Nothing was run with 50,000 feeds on real processes.

**Tests.** `feeds::hiding::feeds_stay_confirmed_after_a_visit_…` and the bulletin's `a_link_that_needs_hours_…`. The first passed without the fix at first, since warm links that opened after the visit brought its few rows.
