# Equal batches on a fixed tick were not enough

**Problem.** Every batch on a link has one size and leaves on a tick, and the simulator confirms that. But a classifier on real packets
(`scripts/observer/`) told a busy `newsroom` client from an idle one. The machine was shared throughout, at a load of 30 to 145 on 32 cores.

| Build | Harness | Client link: `reader`, `desk`, `newsroom` | Middle to courier, `newsroom` | Windows a lane |
|---|---|---|---|---|
| As first written | Shared cores | 0.51, 0.55, **0.72** (publishing alone 0.88) | **0.74** | 470 to 580 |
| Batches held to 3 ms after the tick and written whole; work threads never interrupt | Shared cores | `newsroom` **0.73** | **0.64** | 216 |
| The same, with the beat at real-time priority | Shared cores | `newsroom` **0.67** | 0.53 | 152 |
| As first written | Separate cores | `newsroom` 0.49 (publishing alone **0.81**) | 0.57 | 206 |
| Held batches and a steady TCP window (d324f6a) | Separate cores | `newsroom` 0.56, or 0.59 in real time | 0.52 | 276, 162 |
| Short turns for the beat instead of real time (65b0f23) | Separate cores | **0.57, 0.58, 0.59** | 0.56 | 700 to 840 |
| The same, after sockets changed to BBR | Separate cores | **0.57, 0.57, 0.62** | 0.53 (820 windows) | 1,150 to 1,460 |
| **Held 5 ms, and spread over 14 ms on fast lanes** (2793a20) | Separate cores | 0.48, 0.52, 0.48 | 0.53 | 950 to 1,200 |

**What leaked.**

- *When a batch left.* Publishing hashes and encodes, and the paced thread then waited for a processor. The runtime's timer also rounds to
  a millisecond from whenever the thread last went to sleep, which is when it finished the last cell.
- *When a batch was acknowledged.* With a window limited by its buffer, Linux acknowledges when the program reads, so a busy courier
  acknowledged late. A window clamped to half of a large buffer is acknowledged on arrival.
- *One to three microseconds* in the quickest acknowledgement of a window, on `reader` and `desk`, in nearly every run of two builds. On loopback that
  is the speed of the kernel's own caches. I changed nothing for it, and added a score with 20 µs of noise. It faded in the last build, and I
  do not know why: other changes landed between them, and the load differed. Expect it back on a quiet machine.

**Wrong guesses.** I thought that an exact release time would settle it. It left the ACK leak, and a release is only as exact as the scheduler. I
thought that real-time priority would; it scored no better, and users cannot have it. What worked in the end was noise wider than the
scheduler's delays. `reader` does not get it, because its batch would miss the guard's next tick and add 100 ms to a fetch; it does too little
work to need it.

**A change to the test.** The strongest feature of the second row was the *guard's* delay in acknowledging, though a guard does the same work
either way. On loopback the guard is woken on the client's core. So clients and houses now get separate cores, and loopback has a 1,500-byte
MTU. That makes the test easier, and the fourth row shows by how much: the old build's leak in fetching went, and its leak in publishing stayed.
The last build scores 0.52 (0.47 to 0.56) on that.

**Cost.** 5 to 6 ms on each of a reader's requests, 12 ms on average on faster lanes, and one more wake-up for each held batch. Servers hold only
batches of 64 KiB or more, so a reader costs them nothing more.

## On quiet machines

The last row above passed on an overloaded machine, so I repeated it with an idle 8-core virtual machine for each run. It did not hold, and
[random-moments.md](random-moments.md) tells what replaced it. These are the scores as runs came in:

| Build | Runs | Client link: `reader`, `desk`, `newsroom` | `newsroom`: guard to middle, middle to courier |
|---|---|---|---|
| 3187839 | 8 | 0.50, 0.53, 0.52 | **0.585, 0.564** |
| 3187839 | 18, with those | 0.51, 0.51, 0.46 | **0.558, 0.553** |
| 3187839 | 30, with those | 0.52, 0.548, 0.51 | **0.553, 0.571** |
| bc10e16 | 6 | 0.50, 0.51, 0.49 | 0.519, **0.588** |
| Both | 36 | 0.51, 0.53, 0.51 | **0.561, 0.572** |
| bc10e16, with servers' large batches spread over 14 ms, not 1 | 12 longer ones, in which `reader` publishes too | 0.46, 0.53, 0.50 | 0.509, 0.537 |

**It is not chance.** I shifted the labels within each of the 30 runs 200 times and trained the logistic model again. The highest scores were 0.541 and 0.548.

**What tells.** Each is the median over runs of busy minus idle.

| Link | Feature | Size | Runs that lean that way |
|---|---|---|---|
| `newsroom`, guard to middle, fetching | The shortest gap between the middle's packets | +0.25 µs | 27 of 36 |
| `newsroom`, middle to courier, fetching | The courier's longest batch | +4 µs | 27 of 36 |
| The same, publishing | The courier's worst jitter | +25 µs | 26 of 36 |
| `desk`, client link, fetching | The guard's phase within a millisecond | -39 µs | 29 of 36 |
| `newsroom`, client link, frozen couriers | Gaps between the client's packets | -0.3 µs | 7 of 8 |

A client does the same work whether couriers are frozen or not, so the last is probably the shared machine. I did not confirm that. A guard does not
hold `desk`'s batches, which are under 64 KiB, so my guess for the fourth is the runtime timer's rounding again. Holding them is the next thing to try.

**The wider spread helps, and does not cure.** Fewer windows train a weaker model, so I also scored 24 random sets of 21 of the 36 runs, which have as
many windows as the trial. They ran from 0.528 to 0.579 and from 0.548 to 0.584, all above the trial, though they overlap and so are not 24 tests. The 0.25 µs
gap is unchanged, as it must be: a later start does not alter a batch's inside. By calculation the spread adds 6.5 ms to each large batch on each hop.

The trial's parts are small, and 13 of 63 are over 0.55:

| Link | `reader` | `desk` | `newsroom` |
|---|---|---|---|
| Client | Failing 0.58, stalls 0.56 | Busy processor **0.61** (0.553 to 0.675), slow disk 0.58 | |
| Guard to middle | Calm 0.60, slow disk 0.58 | | Stalls 0.60, calm 0.56 |
| Middle to courier | Stalls 0.62, failing 0.58 | Busy processor 0.58 | Calm 0.60, publishing 0.56 |

The one in bold fails by its interval, on a link that the trial does not change. Fetching on that link scored 0.53 (0.49 to 0.57), so it did not clearly repeat.

**The rule for parts.** `score.py` first held every part to 0.55, which dozens of small scores cannot all meet even with no leak. Then it exempted
them, which would have passed a leak in one activity. Since d31aba2 a part fails if its whole interval is over the limit, and all scores over it are listed.
The control, relabelled as a part, fails that rule.
