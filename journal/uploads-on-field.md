# Uploads on `field`

**Problem.** Nobody had run `field` on a real line. `scripts/home_line.py` does: 30 servers, 5 Mbit/s down and 1.5 up, 80 ms, 1% loss on the line, BBR, and a tenth failing each minute.
Each figure is of one run, on 24 cores with a load of 80 to 280. "Before" is a release build that held `field`, and "after" a development build that was started on it.

| | Mark | Floor | Before | After |
|---|---|---|---|---|
| The rate of a long upload | | 128 KiB/s | 84 | 104 |
| 200 MB, with a dropout of a minute and a new address | 32 min | 26.5 | Failed at the dropout | **All had gone up after 35 min, but no key** |
| Twenty photos of 2 MB: median, 18th and worst | 25 s | 16 | 26.8, 35.9, 56.8 | **26.2**, 28.1, 43.5 |
| 100 MB down | 4 GB in 4 h | 320 KiB/s | 306, or 3.55 h by calculation | |

The long run paid 191.5 MiB for 190.7, so nothing was paid twice. At its very end it was told that the network was full. That had room for only a fifth more than the file, and the machine had just run out of memory. We did not trace which it was. The script now leaves half as much again. With that, 30 MB went through the same dropout to an exact file in 6.6 minutes, and paid 29 MiB for 28.6.

## On calm cores

A release build of 8356e046, on four cores that were mostly a quarter busy, and for some minutes shared with timings of a browser. One run each, and every file was exact.

| | Mark | Took | |
|---|---|---|---|
| 200 MB, with the dropout | 32 min | **32.9 min,** with a key, for 191.5 MiB | Missed. The dropout and the repeat's checks take over two minutes, and short tails end idle |
| The same with only a fifth of the room to spare, on loaded cores | | 33.8 min, with a key | |
| Twenty photos: median, 18th and worst | 25 s | **25.2,** 29.7, 34.5 s | Missed. The best took 21 s, and the rest probably waited for a tail |

So the earlier network had room enough, and our guess that it was too small was wrong. But by the end, restarts had made three quarters of the upload permanent, and a repeat at that point is told "full" ([B3980](bugs/b3980-a-repeat-is-told-full.md)).
A second outage, when the machine ran out of memory, would have caused that repeat. We have no log of that run, so this is an inference. The bug was shown and fixed in the simulator, and neither run above had the fix.

## What was changed

- **`--lane field` did not start at all** ([B3700](bugs/b3700-a-client-on-field-never-answers.md)).
- **A circuit held one stripe,** so its uplink stood idle during each store. A courier took one stripe and 3 s of the lane, which is two stripes only from `desk` up. It now takes two, and the client hands over the second 3 s before it can leave.
- **Too few stripes were ready:** three, for two that go up and two that are being stored. There are now five.
- **A tail was passed over 2 s too soon.** A quarter was added to a stripe's time for read requests, which take that much only on slow lanes.

The last three were measured only together. In the simulator 16 MiB now use 78% of the uplink, from the start to the key. Its test asks for 73%: a first guess of 80, made before any measurement, failed. It was not run on the old code.

## The dropout

A transfer fails after 60 s without progress, and scripts rely on that. So a dropout of a minute ends a publish by a few seconds.

| Way | Why, or why not |
|---|---|
| More patience on `field` | It narrows that promise |
| Another run inside the client | The command's first stream of content is still on the same socket, and the two would mix |
| **`--keep-trying`: the command repeats itself** | Chosen. It is the path that a repeated command takes |

On the page a publish still waits for **Try again**.

## What is left

- **The end of each short tail is idle.** A stripe takes 8 s of a tail of 24 to 36, so by calculation that circuit is used 80% of the time, and a photo often waits for the next tail. Tails of 60 to 90 s would give about 5% more. They show a courier more of a transfer, so they need a score first.
- **A repeat checks three stored stacks at a time.** After the dropout, 114 took about 70 s. A wider window for those alone would save a minute.
- Parcels would fill both circuits, but couriers refuse them on fast lanes, which could flush the depots.
- A first draw of 256 MiB takes about 2.5 minutes on `field`, and a publish crawls meanwhile. The script waits for it. During the draw, `client status` at times showed 8 MiB too little, which was not traced.
