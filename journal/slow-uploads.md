# Uploading on a slow lane

The history check killed a publish of 100 KB on `reader` at 300 s. The lane's uplink needs 49 s for it.

## Where the time went

In the simulator a client that had just started took 134 s: 33 s for two randomizers, 96 s for one `Store` on one circuit, and 5 s for the seals.
Beside three fetches the download had a quarter of the downlink, and their requests took a third of the uplink. Losing the circuit began the `Store` again,
so with a fault each minute it never ended. One refusal did the same: the retry avoided that courier, and every short-lived circuit cut it short.

## Options

| Design | 100 KB, by calculation | What a fault costs | Why not |
|---|---|---|---|
| Smaller stacks | 134 s and more | One stack | Each takes a token and 1 MiB of randomizers |
| Two stripes at once, one on each circuit | 134 s | The same | A short-lived circuit lasts about 15 s |
| Resume at the same courier | 134 s | Everything, as a rule | Another guard has other couriers |
| Any courier passes parts to one chosen courier | 87 s | Everything, if that one dies: up to 4 minutes, or 27 on `pocket` | Its name also links the circuits |
| Each courier keeps the parts that it was sent | 87 s | Half, with the long-lived one | The last courier learns all the others, and they learn of it |
| **Parcels at depots** | 54 s | The parcels on their way | Chosen. It is a new use of memory, and shows middles a little |

Only the last was built, since the others miss P3 by calculation.

A parcel's id and key follow from a secret that only the storing courier gets, so the courier that brings one cannot match it to the stripe. Depots are middles, so that courier never sees it collected.
Depots sign, so progress is verified, and a courier that drops parcels is found at once. They take parcels only with a permit, and keep 17 MB at most.
Someone with a pass can flush that, and the client then uploads whole, as before.

At first each new parcel pushed the oldest out. A spy that had filled the depots could then count everyone's uploads live, by asking which of its own parcels were lacking:
648 for 40 s, then 654, 661, 668, 679 and 690 at 10 s intervals while one reader published. Now the oldest go in lumps, at a random count or time.

Parcels hold the ciphertext and not the stripe, so they need not wait for the randomizers, and the courier does the XOR. That saves the 33 s, or 4 minutes on `pocket`.
The courier thereby learns the stack. Anyone with the key knows that, and for a small file the seals showed it. The client still downloads both randomizers, and names the stripe itself (R3).

## Results

Seconds in the simulator, from a client's start, and in brackets the longest that progress stood still. "Killed" is a hop of the long-lived circuit, each minute, for 30 s. A dash did not end in 900 s for the first size, 2,000 s for the next two, or 8,000 s.

| | | Idle | Three fetches | Guard killed | Middle killed | Courier killed |
|---|---|---|---|---|---|---|
| `reader`, 100 KB | Before | 134 (133) | 291 (287) | – | – | – |
| | After | 56 (4) | 136 (37) | 60 (7) | 60 (4) | 59 (4) |
| `reader`, 1 MB | Before | 1,073 (591) | 1,874 (1,155) | – | – | – |
| | After | 544 (4) | 896 (7) | 557 (7) | 601 (8) | 561 (4) |
| `pocket`, 100 KB | Before | 890 (884) | – | – | – | – |
| | After | 356 (13) | 1,089 (126) | 403 (19) | 483 (71) | 417 (14) |
| `pocket`, 1 MB | Before | 6,792 (3,796) | – | – | – | – |
| | After | 3,447 (15) | – | 3,938 (20) | – | 3,986 (17) |

These had 18 servers. With only six middles, each was killed five times during one of `pocket`'s loads, so the depots forgot faster than it could send.
On 60 servers, 1 MB took 546 to 565 s on `reader` and 3,452 to 4,132 s on `pocket`, whichever hop was killed, and progress never stood still for over 50 s.

On 24 real servers on one loaded machine, 100 KB on `reader` took 59 s idle, 134 s beside three fetches, and 63 s while half of the guards and a quarter of the couriers were killed three times, which changed its guard twice.

Beside fetches, 100 KB now takes as long as its quarter of the downlink. A larger share would come out of the fetches, and was not tried.

## A post from `pocket`

It sends under 3 KB. From a client's start it takes 292 s in the simulator, at a grace period of 20 s, and 256 s of that are the page's two randomizers.
R3 has the client download those whole, so only a change of that rule could shorten it. Once the stock has a pair, a post takes 35 s.

The post waited for those randomizers at idle priority, beside stories that were being fetched ahead. A fast start takes the stories off the lane, so a grant moved the post:
83.1 s against 91.9 s on `reader`. It now asks for them at full priority, which gives 81.6 s against 79.5 s in 180 trials. A reporter who follows nothing shows the same 3%, whose cause is not known. The stock still fills sooner with a grant before a publish is asked for.

## A publish during a draw

A draw keeps the short-lived circuit for its whole life, and a pair of randomizers must come from two couriers. So a publish that outran its stock stood still for up to 35 s.
Letting one courier pick both would let it choose stripes that it knows. The remaining courier now passes the second pick to another, which signs it.
That one is fixed for the circuit's life and answers a nonce once, so the first can neither choose it nor ask until it likes the answer.
The request tells the first courier that the client probably draws. Its repeated picks used to show the same, and so does a first pick that comes just after a draw. So taking the relay out again, which we began, would close nothing.

## News beside fetches

Notices, lookups and pages waited for padding, so a client whose fetches filled its lane listed nothing. They now get a fair share, and stories still wait.
Beside three fetches, a title is listed 0.7 s after its edition on `reader`, and 12 s after it on `pocket`. Checklists stay idle, since they would delay everyone's first fetch, and lookups stand in when they do not come.
