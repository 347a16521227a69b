# Build the simulator's tests as one program, and leave the nine longest to CI

**Problem.** `cargo test --workspace` took 13 minutes from a fresh clone on 16 cores in 0.3, and the aim is 6. Cargo runs test programs one after another,
so each of the simulator's 24 waited for its slowest test.

| Option | Result |
|---|---|
| One program | Chosen. All 346 tests took 223 s on 8 threads, for 1,530 s of processor time. |
| Threads for the tests that run several worlds | Chosen for the three that ended the run alone, which took 77, 38 and 32 s. |
| Speed up a hot spot | None was found. Ed25519 is the largest part, at 15%. |
| Leave the longest to CI | Chosen for nine, of 31 to 77 s each. They need the feature `slow-tests`. CI turns on all features, so it has no list to forget. |

**Result.** From a fresh clone with 8 jobs and 8 threads, on 32 cores with a load average of 26 to 69: 303 s to build, 118 s end to end, 202 s in the simulator,
and 645 s in all, for 3,610 s of processor time. It was not timed on 16 quiet cores, so 6 minutes is not shown. Half that time would be 5.4 minutes, but the build
has a long chain: AWS-LC, the server, and then the simulator's tests. On 2 cores that much processor time is about half an hour, so CI misses its 10 minutes.

**A surprise.** The one program first peaked at 37 GB on 8 threads. Disks are full of noise from the start, so feed tests on 75 servers held 5 GB each,
and the allocator keeps each thread's peak. Under 1 GB in all was still in use at the end, so it is not a leak. Large feed clusters now have smaller disks.

## On a quiet machine

A fresh clone of `ac81aa2` took 424 s on 16 cores, of which the build took 217 s. So the goal of 6 minutes is missed by one, and the build is now the larger half.

## Where the kernel's time went

On 32 cores the tests of 0.5 spent 161 minutes in the kernel, and 82 in our code. `strace -c` showed 210,000 calls of `mprotect` in 8 s. glibc grows a thread's heap by just what is asked,
the simulator's disks ask for one page at a time, and each call takes the memory lock of the one test program and interrupts its other threads.

One run each, of 49 tests on 12 threads, on a machine with other load:

| Option | Wall | Our code | Kernel |
|---|---|---|---|
| As it was | 29 s | 137 s | 63 s |
| **glibc grows by 64 MiB** | 23 s | 135 s | 16 s |
| The same, with huge pages | 20 s | 122 s | 23 s |
| mimalloc | 24 s | 119 s | 31 s |
| jemalloc, with huge pages | 19 s | 129 s | 6 s |

Two calls of `mallopt` won, since the fuzz tests already set the program's allocator to count bytes. Hashing the tables of tasks and connections gave a gain too small to tell from noise.
`opt-level = 2` saved 9% of our code's time (125 s against 137), and was left out: the simulator's tests alone then take 163 s to compile.
With a load average of 60, a whole run of the simulator's tests still spent 33 minutes in the kernel for 74 in our code, and a calm one left half of the cores idle.
That was a second cause, which the 49 tests were too few to show: `malloc_trim` after each world made 80,000 calls of `madvise` a second, each of which flushed every core's TLB.
It now runs only once the program holds a gigabyte for each core.

CI now runs its linters and three builds side by side, since each ends in a long stretch on few cores. Tests that start real networks still run alone.
