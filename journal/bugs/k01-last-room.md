# K1 to K3: crowds at the last room

**Found by** earlier runs of the `room` tests on other seeds ([last-room.md](../last-room.md)).

**K3 was the test's fault.** It asked for the room and then for a reservation, and took a change in the second answer for a leak unless the first showed a seal. On a few seeds the seal came between the two.
It now measures afterwards, and holds on 30 fresh seeds. The first guess was a dip in a holder's usable room between its disk listing a copy and the end of the commit. That dip is real by reading, and is gone
(`an_upload_never_changes_the_usable_room`), but removing it changed nothing here.

**K1 and K2 are open.** One cause of late refusals is smaller: a publish that lost its turn waited 1.5 s for reservations to return even when nobody had finished, and now waits 0.5 s then.

| Crowd, in the simulator | Fresh seeds that passed | Failures |
|---|---|---|
| Twenty reporters | 56 of 60 | A publish with a reservation failed after 19 to 31 s |
| Mixed sizes on 12 servers | 57 of 60 | A file of one stack was refused with 5 to 9 left |

In the two failures that were traced, the last publish had reserved all that the estimate allowed. Its last stripe then found room with only two operators, or in one house, while smaller files had been refused for its sake.
Stale counts of the room at the keepers also let a stripe or two too many be reserved.

A wider margin would make reservations safer, but by calculation refuses more files that fit, which the same tests forbid. It was not built. A longer wait for losers breaks the limit of 10 s.

**Test.** `room::known_bug_k1_a_file_that_fits_is_not_refused_for_a_rival_that_never_finishes` shows the form that needs no luck.

## "Full" only when it is true

**Cause.** One error stood for three things: the file does not fit, others have taken the room, and couriers say so with no holder behind them. And no wait was as long as what a killed rival leaves: 10 s of reservation, and 30 s in which its uploads keep their place.

**Fix.**

| What the publish finds | Before | Now |
|---|---|---|
| It would not fit even alone, by the holders' signatures | "Full" | The same |
| Others have the room, and the room is changing | "Full" | "Busy: it is nearly full", as quickly |
| Others have the room, and nothing has changed since it first looked | "Full" after 4.5 s | It waits 11.5 s for their reservations to end |
| It has its turn, but older uploads fill the holders | "Full" after 3.5 s | It waits until those may give way, at most 31 s from its start |
| Couriers say "full" for 60 s, and the holders do not | "Full" | "Busy" |

Only uploads that were there at the first look are waited for. Waiting for all was written first, and dropped by reading: two live publishes would both wait until they could evict each other.

**Cost.** Behind a live rival that stands still, the refusal takes 12 s.

**Tests.** In `room`: `a_file_that_fits_is_not_refused_for_a_rival_that_never_finishes`, `room_that_a_running_publish_has_taken_is_not_called_full` and `couriers_that_never_stop_saying_full_only_make_the_network_busy`.
The crowd tests take either refusal, within the same 10 s and for the same share of the room.

## Late refusals

**Cause.** In the one run that was traced, 11 stripes were reserved where the estimate then showed 10, so the last publish paid and found no place.

**Fix.** Beside other reservations, the keepers hold one stripe back. A publish that is alone still gets all.

| Fresh seeds that failed | Without | With |
|---|---|---|
| Twenty reporters | 4 of 30, all late | 0 of 30 |
| Files up to 3 MB, 12 servers | 1 of 30, late | 0 of 30 |
| Files up to 3 MB, 60 servers | 1 of 30 | 1 of 30 |
| Files up to 20 MB, 12 servers | 6 of 30 | 7 of 30 |
| Files up to 20 MB, 60 servers | 2 of 26 | 3 of about 16 |

It was nearly thrown away for the fourth row, before the other column was complete.

**Open.** No refusal is late any more, but the test of mixed sizes still fails on fresh seeds, because under nine tenths of the room is filled. In 6 of those 11 runs it asks for a file that takes the very last stripe,
which does not exist: the disks hold 45.9 or 45.3 stripes, and the test counts 46. In the others a file that would have fitted was refused. In one that was traced it had given up half a second before the winners ended.
The test was left as it is.

## Why the test of mixed sizes fails on other seeds

Four failures were traced, and each had another cause.

| Failure | Cause | Now |
|---|---|---|
| "6 stacks fitted in 6" | The test counted a stripe that the disks do not have | The test stores the refused size, to see whether it fits |
| 4 stacks refused, on 60 servers | The estimate showed 3. Its margin for uneven disks is 3 or 4 stripes of 46 there | Open. `known_bug_k1_a_file_that_fits_in_the_last_room_is_not_refused` |
| 1 stack refused with 12 left | A publish had reserved the last 9 stripes, and its ninth found no place. Smaller files had been refused for its sake | Open |
| 5 stacks refused with 9 left | The keepers still had a reservation that no running ticket showed. It seems to be that publish's own, granted just as its circuit ended | Open |

The second and third pull the margin in opposite directions, so no margin fixes both.

**What failed.** A waiting publish that fits beside all uploads was made to wait until 7 s, in place of 4.5 s. The two seeds that failed before failed with the same shares, as did two of four more. It was not kept.
So the `room` tests still do not hold on 30 fresh seeds.

## Another look at the failing seeds

The test of mixed sizes failed on 3 of 23 fresh seeds. Printing each refusal, and the estimate afterwards, showed two kinds.

| Kind | What was seen |
|---|---|
| "Full" by one stripe | Files of 6 stacks were refused where the estimate then showed 5, and 6 could be stored. The margin for uneven disks is 7% of so little room |
| "Busy" for nothing | Files of 1 stack gave up after 5 s, with 6 or 7 stripes of the test's count unused. In one run the publish that had the last reservation was refused at 8 s |

Neither has a small safe fix, and none was built. Whether the last stripes fit depends on their random names, so only storing them shows it. Letting a file try that exceeds the estimate makes it pay before it is refused, and takes the room that others have reserved.
A small file could wait for its rivals to end, but a refusal must come within 10 s. The second kind now has a test that needs no luck: `known_bug_k1_a_file_that_fits_is_not_told_busy_for_a_rival_that_then_fails`.

`a_crowd_leaves_no_room_that_a_refused_file_fits_in` is now an ordinary test, though K1 is not fixed. It showed the bug on about one seed in eight, and stopped when the random stream moved. The other two tests of K1 show its two kinds with no such luck.

## Why the two kinds stay

**"Busy" for a rival that then fails.** When the small file must be answered, within 10 s, a rival that will finish and one that will die have done the same things. Refusing is wrong in one history, and taking the reserved room in the other (R17).

**"Full" by a stripe** is within the promise, which allows a tenth of the room. We let a publish pass the estimate by a thirtieth. On six seeds of six, 60 stripes were then taken and stored where 59 were shown.
That only moves the edge: the last stripes fit or not by their random names, and the runs above show publishes that pay and then fail at today's margin. It was not kept.
