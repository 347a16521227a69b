# The first outside check of 0.8

A model tester, who wrote none of the code, ran a release build of d4865267 as real processes on one overloaded machine. **Nothing saved was lost, and no answer had wrong bytes.** There are three finds, of which B3262 matters most.

## Under load

Reporters published, were killed and repeated, posted and corrected, all on rationed passes. Readers fetched, listed and searched, steady and with default visits. Faults overlapped, up to a tenth at once, and stewards were struck too. Last, a tenth was lost for good, and newcomers read every key. The grace period was 20 s.

| Servers | Load | Faults | Keys | Reads | Slowest read | Confirmed posts | Three copies after the last loss |
|---|---|---|---|---|---|---|---|
| 60 | 660 s | 30: kills, pauses, wipes, old disks, cuts, flapping | 220 | 2,810 | 27 s | 75 | 25 s |
| 45, in 3 zones | 240 s | 22: kills, pauses, wipes | 85 | 562 | 10 s | 28 | 25 s |
| 24 | 180 s | Four brief pauses | 10 | 181 | 10 s | 22 | None was seen short |

The recorder and checker are those of the outside check of 0.6, which read disks without the product. Two lines of the checker were brought up to date: publishes get 55% of a disk, and the refusal to correct an entry twice has new words. It had flagged three such refusals, all of one post, whose entry another home had indeed corrected. It caught 20 of 20 faults planted in the first record.

## Aimed at the changes

| Test | Result |
|---|---|
| `scripts/upgrade.py`, random order, seed 3260 | No breach, and 104 files read back. Three writes of new clients were refused, naming the old servers |
| 48 servers upgraded in random order under old and new writers, then 14 of 32 holders killed | 18 of 18 files were exact, and no publish failed. The slowest took 86 s. The raided file came from spare copies |
| 12 servers grow to 24 and 81, with moves capped. The first wave's holders die, and then the founders' (twice) | Up to 10 of 16 stripes had too few saved columns. Every fetch was exact within 4 s. B3262 |
| Nine columns' holders wiped while listed, 14 of 40 | Read at once. Whole again in 66 s, and in 68 s with no reader, with a grace period of 60 s |
| A zone of three dies, is replaced and returns. Then the replacements die, and another zone | All 15 publishes and every fetch worked. B3261 |
| `--copies` 2, 4 and 8, with a tenth and two stewards down | 6 of 6 confirmed, in 19, 48 and 90 s, and ready at a new follower |
| Publishes with one of 4 couriers dead, 3 of 10 frozen, or one of two zones down but listed | They took under 10 s, given room. B3260 |
| Rivals fill 60 servers. All holders restart, a tenth is lost, and 14 of 34 are killed | 52 of 52 exact after the loss, and the raided file came. Blocks had 2.4 spare copies, and 1.6 after the loss. At "full", disks had 54 to 61% in use, and 56% on average, with repair's copies |

## The promises

| Promise | Verdict |
|---|---|
| P1, three copies at the key | Kept. Disks were read after each key |
| P2, exact bytes or a failure. DIR1, FIND1 | Kept |
| P3, within 60 s with a tenth down | Kept |
| P4, three copies within 30 minutes | Kept in the load runs, where the longest shortage was 43 s. **In doubt for a large fleet** (B3262). Not judged while founders capped at 1 KiB/s had the only copy: 50 blocks were short after 200 s |
| P5, disks and logs show noise | Kept |
| P6, the same rate busy or idle | Kept in the calm run, within 0.6%. Under faults, the checker flagged two of ten clients, at 0.89 and 1.06. Their rate was flat but for bursts of about 50 KB, when idle as well as busy. Those look like new links, but were not traced. The second run gave no evidence |
| P7, nothing saved is evicted | Kept |
| PUB9, writes succeed with a tenth or a zone down | Kept where there was room |
| FEED2 to FEED6 | Kept, by the checker's limits. On `pocket` a story was up to 555 s late, which it excuses by the turns and other stories |
| PASS1, PASS3 | Kept: 620 tokens, none extra, and no pass stored too much |
| SPARE2, ZONE2, UP10 | Kept |
| Not covered | Lying couriers, so the second seals were tested only for letting honest writes through. Also anonymity, a visit's shape, overload, delay and packet loss, the usual grace period under load, and the timetable's rounds |

## Finds

### B3262. A restored block can be left with one copy

Twelve servers grow to 81, and the first holders die before their blocks have moved. Nearly all blocks have three copies again within 30 s. In 3 of 4 runs, one block (of 384, 384 and 1,320) stayed short. In the two that were looked into, it had one copy, and no holder counted anything as unsettled.
Two were watched until they healed, 197 s and about 300 s after the loss. Version 0.7 is no control, since it loses these files (B3002).

The cause is a guess from reading. `Event::Restored` only suspects the next column, and after `Event::Saved` a rightful holder surveys one time in 16. A copy that comes after the survey of the loss then waits for the sweep. That visits eight co-holders in two minutes, so a large fleet would take hours.

### B3261. A replaced zone does not become away

Nine of 27 servers die, and nine replace them. After 20 grace periods none is away, and all nine replacements are still new. With six, under a quarter, all are away and settled after five.

From reading: stewards drop nobody while over a quarter are overdue. So the dead are still present when the replacements come, and `Standings::peak` counts both as having run together. They then count in the tenth for three days, as in B3011.

### B3260. A full network says "busy" while a zone is down

Twelve servers have disks of 16 MiB, and one of two zones is killed. In 4 of 13 runs, publishes of 10 KB failed after a minute with "the network is busy: it has taken nothing for 60 s". In the run whose counters were read, couriers had answered 352 seals with "full".

It first looked like a fault of the second seals, since 0.7 passed 13 of 13. But with 48 MiB all 6 runs passed, and 0.7 failed in the same way, 2 of 2, with the same room (11 MiB). So the wrong reason is old.
