# B77: tests that passed only on their own seeds, or were loosened

**Found by** a model that read the history of 0.4. Another model, which wrote none of the fixes, checked each again. Fresh seeds are runs with `SEED_SHIFT`.

| Test | Today | Why |
|---|---|---|
| `room::a_mix_of_sizes…` | Stands | [K1](k01-last-room.md) is open, and it failed on 11 of about 106 fresh seeds. Not run again here |
| `room::twenty_reporters_at_once…` | Withdrawn | Late refusals are fixed. It holds on 8 of 8 fresh seeds |
| `room::asking_for_the_last_room…` | Withdrawn | The test was wrong about a seal between its questions. It holds on 8 of 8 |
| `feeds::twins` | Withdrawn | [K22](k22-order-of-key-circuits.md) is fixed. It holds on 8 of 8, and all 64 pairs agree. Only `pocket` may now show a title in place of a story. Frames of the last second are still not compared, which is right, since the watch ends among them |
| `privacy::cache` leaves out the narrow, lossy line | Stands | [K20](k20-narrow-lossy-lines.md) is open. The other settings hold on 8 of 8 |
| `feeds::grants` scores no exact times, and has an exposed control | Stands | K19 and K23 are open, and each has its test. The quick test holds on 8 of 8 |
| `feeds::own_guard` runs only at 300 s | Stands | Short grace periods still leak. That was in no list, and is now [B311](b311-short-grace-periods.md), which is open. The threat model says it |
| `passes::paying` cancels at the seal | Stands | Right: it waits for the state that it needs, and not for a time. Those of its tests that were run hold on 3 of 3 fresh seeds |
| `scenarios` has seeds 0 to 11 | Stands | Right for CI, with six more of partial faults. Other seeds are the job of the `seeds` example |
| The simulator's P1 checker | Stands | [K30](k30-key-with-two-copies.md) is open |
| Its P6 and P3 checkers | Stand | K15 and K14 are open |
| History check: the twins' guards are favoured and spared | Stands | Right, now that [another script](k06-starved-twins.md) judges starved guards over many pairs. One pair cannot |
| History check: P6 leaves out a slowed guard | Stands | Right: the rate is then the guard's |
| History check: disks are read twice | Stands | Right: machines read at different times, and a moving copy can be missed by one reading. That this was the cause is still unproved |
| History check: it waits for seats before passes | Stands | Not traced. A first grant at 1,000 servers on one machine has not been tried without the wait |
| History check: P6 leaves out slow looks and opening links | Stands | Right: a slow look measures the checker, and an opening link has its own rate |
| `scripts/uneven.py` | Stands in part | [K5](k05-full-paths-stop-feeds.md) is fixed, and it then passed 5 of 5. K4 is open. It is still not in CI |
| `scripts/upgrade.py` lets a 0.3 payer lose tokens | Stands | K17 is open. The script only prints what the other payers spent, and never judged it |
| `scripts/observer/score.py` fails a part only by its whole interval | Stands | K21 is open |
| `rhythm` and `interruptions` are ignored | Stand | Right: they measure timing, which needs a quiet machine. Not run here |
| Four tests that were loosened and restored | Withdrawn | Already in 0.4 |
| Fixes with no test (K63) | Stands in part | Consent for tokens that stand out has a browser case. We found none for `4933465`, `5785f13` or `aa3064b` |

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `room::try_publish` takes "busy" as well as "full" | Right for crowds. Too weak for a file that cannot fit: those two tests require "full" again |
| The `flood` story, and `scripts/publishing.py` | Too weak for a lone publisher, who must hear "full" again. That holds on 24 floods |
| The history check's judge | Right: it has rivals, and both refusals need under a tenth of the room to spare |
| `a_publish_that_is_refused_costs_nothing…` | Right: the network has room, so "full" was false. It requires one error, as before |
| `on_a_slow_lane_one_courier…` | Its change is right, since what another reporter sends marks nobody. Fresh seeds found [B310](b310-new-stripe-shown-to-feed-circuit.md). It then failed on 4 of 13, where the publish spanned two long-lived circuits (B111). That case has its own test, so it now publishes after the change, and holds on all 13 |
| `a_store_takes_one_errand_from…` | Right: the same boundary. Refusing slower couriers was K12 |
| The reservations' unit test | Right: it checks both sides of the new boundary, and that a lone publish gets all |
| `…five_couriers…` | As strict, but it had lost the small network. A second test has that again |
| `a_receiver_that_can_dial_only_stewards…` | Weaker, as the stewards now drop the receiver. A second test keeps it on the roster |
| `a_server_that_keeps_its_index…` | Stricter |
| `a_fourth_browser_download_is_refused…` | Right. The waiting PDF pages that it missed have their own case |
| `rig::lasting_courier` | Weaker: no liar met a link's first long-lived circuit. A new test has one |
| The judge of `bench readers` | Right: only a reader in its first minute gets longer, as R19 allows |
| `seats`: paying twice, and 12 answers for 7 | Stricter |
| `seats::two_witnesses_cannot_fill…` waits a grace period | Needed only for the holder that started last. The others must now sign at once |
