# B3012: a line that was too slow for the lane was blamed on the stewards

**Found by** a model tester. On a 2 Mbit/s uplink, `desk` said "ready", and a publish then failed with "Too few stewards have answered".

**Cause.** Nothing measured what a steady link sends. `desk` needs 4.7 Mbit/s each way, so its batches queue, handshakes and errands come too late, and each layer above blames whoever did not answer.
A narrow downlink was measured, but only held against one guard after another.

**Fix.** Every active link has the meter that only visits had: ticks, batches that the connection took, and batches that came. `control/guards/narrow_line.rs` blames the line after three short windows, and one of these:

- The guard kept its own rate meanwhile, so only the uplink is short.
- A second guard was short too.
- It has lasted 15 windows, by when a guard that was to blame would have been left.

Windows in which nothing came, or in which a visit may have crowded the line, do not count. The outage is then `slow-line`. Status, `client start` and warnings give the lane's needs and the next slower lane,
and so does every error that only says that answers did not come. No link changes.

| Simulated line, kbit/s up / down | First told after, s, without the third rule |
|---|--:|
| `desk`, 2,000 / 50,000 | 9 |
| `desk`, 3,300 / 50,000 | 13 |
| `desk`, 50,000 / 2,000 | 34 |
| `desk`, 2,000 / 2,000 | 56 |
| `reader`, 1,000 / 150 | 68 |
| `pocket`, 64 / 20 | 65 |

**Wrong at first.** Waiting for a second guard took about as long as a fetch waits before it fails, hence the third rule. The test first allowed 45 s for the verdict to clear once the line was mended.
It took 49 on `reader`, and the test now allows twice the time that it allows for telling.

**With real processes,** on lines of 1 and 2 Mbit/s up and of 2 down, `client start` with a pass gave the warning itself, and a line of 8 up never did. 0.7 said nothing on either line of 2 Mbit/s, though there its publishes did end, late.
Default visitors on 100, 150 and 220 kbit/s were told 35 to 45 s after their start, and those on 350 to 1,500 never. We did not get the tester's very error with real processes, only in the simulator.

**Lines that queue for many seconds.** With 1 MB queued for each connection, a simulated visit jammed lines of 350 and 400 kbit/s for minutes, and they were called too slow although `reader` fits them.
Ignoring the 30 s after a visit's crowding did not cure that, so it was dropped. The test has 128 KiB, which is still 3 s. With such queues a visitor on 150 kbit/s is told only after three minutes, and mostly hears that no guard answers.

**What is left.** A start with no allowance to draw ends before the verdict, so it still says "ready". A line that carries 85 to 99% of the lane is not named. If every guard that the client tries is slow, its line is blamed.
An app that prints an error itself, and not through `explain`, gets the old words.

**Tests.** `passes::slow_lines`, and `b3012_…` in `carrier/control/tests.rs`.
