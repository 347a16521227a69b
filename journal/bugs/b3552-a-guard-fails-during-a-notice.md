# B3552: a test of a failed guard had been moved away from a step

`a_failed_guard_costs_a_fetch_no_new_handshakes` waited 10 s before it failed a guard. It broke when visits began to step down in place, and its wait was raised to 40 s with no trace.

**Cause.** It had met a real bug, [B3320](b3020-healthy-legs-are-abandoned.md). After 10 s the visit's age is 37 s, within the 4 s in which the burst's end is announced. A spare that took over then spent its first cells on ordering a smaller tail, and not on starting its standby.

**Fix.** dc0fcc61 and 00f44d89 had mended that some minutes later. Taking out both changes to the first cells brings the failure back. They were not tried apart.

| Added to a fetch, seeds 1 and 2 | Killed guard | Frozen guard |
|---|--:|--:|
| The test's limit | 1.5 s | 1.9 s |
| At age 37, without the two changes | 2.65 to 2.75 s | 2.9 to 3.1 s |
| At age 37, with them | 0.3 to 0.5 s | 0.7 to 0.9 s |
| The worst of ages 34 to 56, with them | 0.8 s | 1.5 s |

**Wrong at first.** We guessed that the standbys were too large for the next step. The new link is still on `sprint` then, and keeps all five.

**Tests.** In `visits::resuming`, the wait of 10 s is back beside that of 40. `nor_does_a_guard_that_fails_while_a_step_is_announced` takes its moment from `visit::steps`, so it follows the timetable.
