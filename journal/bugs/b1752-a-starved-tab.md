# B1752: a starved tab's timing shows when it is busy (open)

**Found by** a model tester, with [twins](../twins-on-calm-and-starved-cores.md). Chromium scored 0.62 and 0.79 beside four busy loops.

**Cause.** Not traced. That of [B1751](b1751-a-starved-clients-timing.md) is likely, with the whole browser as the session.

**Tried.** Longer and wider holds in `pacer.js`. Each had a Chromium of its own on `reader`, on one core with four loops, for 22 busy and 22 idle slots of 6 s in random order. The score is the AUC of the worst jitter in 2 s.

| Each batch is held | Score (95%) | Median of that jitter, busy and idle |
|---|---|---|
| As it is | 0.37 (0.24 to 0.50) | 72 and 99 ms |
| 60 ms more | 0.27 (0.17 to 0.40) | 99 and 111 ms |
| 60 to 120 ms more, at random | 0.38 (0.25 to 0.52) | 121 and 152 ms |

Neither was kept. Builds shared the cores, so the tabs were starved far more than the tester's. They woke later than any hold that a lane can afford.
Here the *idle* tab was the less punctual, which was not traced. A score far below 0.5 tells as much as one above.

**Test.** `privacy::starved::known_bug_b1752_…` has a client on one thread, whose jobs take 60 ms. It stands for the mechanism, and runs no browser.
