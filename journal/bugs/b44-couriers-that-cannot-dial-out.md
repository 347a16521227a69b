# B44: couriers that cannot dial out kept their clients

**Found by** the history tester, a model. With 3 of 30 servers unable to dial out, all couriers, 2 to 8 of 80 `pocket` fetches failed as
"cannot be found" or passed 60 s, and up to 5 of 60 publishes failed as "Ask a steward to seed it". Cut both ways, the same servers did no harm.

**Cause.** Such a courier takes circuits, and refuses every errand. A refusal never ends a circuit, since the guard would see demand (R7), and a circuit
lives longer than a transfer waits. The client then showed `Unreachable` as "not found", and any failed download of a randomizer as "there are none".

**Fix.**

- The courier probes holders on a timer (`courier/reach.rs`). If it reaches under a quarter, it closes its circuits within 8 s and refuses new ones.
  Clients, those of 0.4 too, treat that as a crash. A failed ping is confirmed by fresh dials, so a queue of blocks cannot cause the verdict.
- `FetchError::Unreachable` and `PublishError::Unreachable` say that the network does not answer.
- A courier says `NotFound` only if most of the holders that it asked said so. Before, one denial in each column was enough for a read, and its own empty disk for a pick.

**Turned down.** Leaving a courier after some refusals shows the guard who is busy. Probes sent by clients in their padding would hide that, but cost every
client errands all day, help no old client, and stop no courier that lies, since it can tell a probe.

**Cost.** Three pings every 2 s for each courier that has circuits. With over three quarters of the holders down, all couriers withdraw, and clients are offline
where they could have read the odd block. A courier that refuses on purpose still keeps its circuits (K14).

**Tests.** `one_way_cuts` in the simulator, with the new `Machine::cut_dials`. One of them checks that a busy and an idle client leave at the same time.

**A test that was wrong.** The pings shifted the timing of `many_homes_share_one_allowance_whether_they_copy_the_pass_or_the_whole_home`, and nothing was published.
Four homes race to draw there. On 3 of 8 seeds the winner loses one steward to a rival, so its tokens stand out and are rightly held back. The thieves now agree to spend them.

**A bug that it uncovered.** `a_fetch_that_began_on_the_steady_lane_moves_over_and_outlasts_a_fast_liar` began to fail on some builds, with 11.6 s in place of 2.7.
When a wrong piece had come from both key circuits, the retry chose the first of them, even if that one was known to lie. The carrier avoided it, and used the steady lane. A distrusted courier is now chosen last.
