# An independent raid on spare copies

`raids::raider` was written from the defence's code, by someone who wrote none of it. It knows only what its spies send and keep, and the disks that it takes. A twentieth of the fleet spies, and denies everything after the strike.

## What it found

| Raid | Before | Now |
|---|---|---|
| Fake an outage, and take whoever shows or shelters a block | The file came. It does not if passing on is broken, which is the test's planted weakness | |
| Run 27 holders that deny a read, or never answer it | Came in 10 to 19 s | |
| **B680.** The spies among 27 holders say "busy", and the rest are frozen | Not in 60 s. A courier asks again every 150 ms, so one holder made the fleet seem crowded, and a crowd stopped all searches | 25 s, with 210 servers |
| **B681.** With a third silent, pick the best of 3,000 made-up names | Every holder was asked | At most 16 of 100, or 256 of 2,000 (calculated) |
| **B682.** Give a full keeper 100 invented blocks round the target's position | The target gave way before 900 older copies | It stays: samples are also taken at four places that nobody can guess. One place was too few: it fell among the invented blocks |
| **B683.** Spy on the 27 holders, and ask for the file | Their renewals show every keeper within 3 s. 42 to 45 of 450 servers hid it, on 3 of 3 seeds | Open |
| **B684.** Run all of a stripe's holders, and deny it | Hidden with 24 columns, and once in six runs with 22 or 23. Never with 20 | Open |

B683 stands for as long as a giver renews its own copy. Closing B684 means searching for a stripe that all its holders deny, which is what a made-up key is.

## A wrong fix for B680

The first fix let a crowded courier search for four stripes in 10 s. With 80 readers on 45 overloaded servers that started 939 searches, and no fetch ended within 130 s, where the median had been 110 s.
The other tests of overload missed it, as their fleets are too small for spare copies. `searches_do_not_feed_an_overload` is that run.

Refusals cost a liar nothing, but in a true overload the blocks that do come are late too. Judged by those, the run has no search and its old median. A raider who also runs the stripe's other holders, and serves slowly, could still feign it; that was not tried.

## At full size

Six files were raided at once in a fleet of 3,000 that was 40% full, with 150 spies. Each figure is one newcomer's wait. The six raids add up, so together they took about a fifth of the holders.

| Raid | File | Servers beside the spies | Wait |
|---|---|---|---|
| Nine columns deny | 400 KB | 25 | 9 s |
| Whoever shows a block is taken | 10 KB | 42 | 20 s |
| The same a minute later, with those who shelter one | 10 KB | 132 | **Over 60 s** |
| Nine columns of all three root stripes | 100 KB | 79 | 46 s |
| Busy spies | 10 KB | 29 | 33 s |
| Busy spies | 2 MB | 26 | **Over 60 s** |
| Nine columns are busy | 100 KB | 29 | **Over 60 s** |

So B680 is mended only in part, and the cause of the rest is not known. Sheltering a found block with six servers and not four, of which three were the raider's, did not help.
The second wave's failure is not diagnosed either. The run with a full fleet was stopped before its first result.

## A second look, with 900 servers

The same six raids together left the same two over a minute: the second wave (B685), and 2 MB with busy spies (B680). Each by itself came in 21 and 35 s, on one seed. So both need the other raids' losses too, which pass a tenth.

A trace of the second shows where the time goes. A visitor's read is dropped after about 4 s, and asked again of another courier. The first courier then starts from nothing, and its search began 17 s after the read, against 6 s with frozen holders.
Even a sheltered block takes 3 s, as each read first insists with the busy holder. Asking the fallbacks before taking the one detour changed little (44 s against 52 for nine busy columns), and was not kept. Both stay open.
