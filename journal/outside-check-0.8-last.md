# The last outside check of 0.8

A model tester, who wrote none of the product, ran the release build of 24cbdc95 as real processes on one shared machine. Each run was made once. **Nothing saved was lost, no answer was wrong, and no link followed demand.**
There is one fault of the product, [B4101](bugs/b4101-a-repeated-post-gives-up-its-turn.md), and one of the judge, [B4100](bugs/b4100-one-twins-loss-excuses-the-others-lead.md).

## Under raids

`check_history.py raids --servers 150 --capacity 96MiB` took 19 minutes on 28 cores. The network never filled. Other work ran beside it, and the cores were full 16% of the time. **18 of 19 checks held, so the mark of all is missed.**

| Check | Outcome |
|---|---|
| P1, P2 | 332 keys, and 13,698 fetches, of which none failed. 7,442 of those opened a story |
| P3 | The slowest 1% had 3.9 s added on steady lanes, and 5.2 s with default settings. The worst had 11.8 |
| P4 | Three copies were back 37 s after 15 servers were lost |
| P6, R7 | Busy and idle differed by at most 0.7%, and twins' totals by 0.02%. No twin had a packet out of order, so B4100 hid nothing |
| R19 | Kept, but a story took up to 270 s to be ready on `pocket` |
| P5, P7, R8, R10, R15, R16, R18, R21 to R23, folders | Kept |
| R24 | **Broken twice.** Two posts with copies were overtaken by another machine's, and each paid two tokens too many (B4101). That is 4 of 977 |

## As a user

| Run | Outcome |
|---|---|
| `cargo install --locked --git`, at 6705a79a, which has the same Rust | Built |
| `lanternshelf demo`, from an empty folder | Passed in 42 s, and left nothing there |
| The README's walk-through, with that program | Every command succeeded, and the copy was exact. The link from `open` was not followed |
| `upgrade.py --order random` from 0.7, 56% full | No breach. 101 files and a folder were read back |
| The seven reproductions of 0.7's bugs | All passed. With a slow guard the slowest visitor took 28 s, against a limit of 30. Earlier builds took [20 to 25](seeds-0.8.md) |

## Promises, and what nothing checks

The brief, the list of 0.6's promises, the README and the changelog were compared with [the judge's tables](../scripts/history/README.md). [The third check's list](outside-check-0.8-third.md#promises-and-what-nothing-checks) of gaps still stands. These are further ones. Only a test's existence was looked up.

| Promise | What is missing |
|---|---|
| A lying courier gets no key for a file that it can destroy | Only simulated. No real server lies in a recorded run |
| A failed guard costs about a second, and a slow one is left in 3 to 24 s | The judge demands only P3's 60 s. The simulator pins the times |
| Films, kept saves and `--keep-trying` outlast an outage | Each has tests, but none is part of the load under raids |
| The upgrade | No check records fetches under raids while versions are mixed |
| All tries at a post cost what one does | The record shows a killed post and its repeat as one try |

**Not run on this build:** `siege`, `ambush`, `crowd`, `returns`, `holds`, `quiet`, `plans`, `plant`, and raids with a browser. So the breaches that the third check found in `quiet` and `holds` were not looked at again.
