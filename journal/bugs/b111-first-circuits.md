# B111: a courier can tell when a steady client started (open, and much shorter)

**Found by** a model that measured what [B66](b66-fast-start-by-choice.md) leaves. In the simulator, the first request of twelve steady readers reached a courier 0.84 to 1.04 s after their start.

**What that gives.** By calculation, 46 clients start each second at the target, and a circuit's middle leaves 16 guards of 1,000. So a courier that works with a watcher of the reader's line is left with 0.74 other
candidates for each second of doubt, and it has under one second. Neither learns anything alone.

**The signs.** Checklists were the first that we saw, but not the only one. A link's first two circuits run as soon as they are built, with no probe, where later ones wait about a minute as spares.
The next four wait for one to four turns. And a visitor's fetch begins with its circuits. A change of guard shows in the same ways, and the watcher sees that too.

## What is fixed

The first long-lived circuit carried half of every fetch, and all of a publish, for 30 to 45 minutes. Now one that was built as its link began or took over runs only until the other five have had their turns.
Its successor was built and probed on the ordinary timer, like the 14 long-lived circuits that begin each second behind those middles, and its start is in doubt by 36 s on `reader`. That makes a crowd of about 500.

| What is asked this long after a start can be matched | Before | Now |
|---|---|---|
| `reader` | 45 min | 126 s |
| Faster lanes | 45 min | 252 s |
| `pocket` | 225 min | 15 min |

With only two working paths nothing can replace it, and it stays. It then counts as lasting, or small uploads would move to the circuit that serves feeds.

**Cost.** One more change of circuit after each start and change of guard. A publish that spans it shows its stripes to one more courier, and asks again for its room. Before the switch-over there are no parcels, so a stripe that is on its way then is sent again.

## What is left, and why

| Design | Other candidates at 2 million clients | At 100,000 |
|---|---|---|
| Today, in the first minutes | under 1 | none |
| Have every circuit mimic a first one | The same for a visitor, whose fetch still begins as the watcher sees the link begin | none |
| Wait up to 14 s before the first circuit | 10 | 0.5 |
| Wait up to 60 s, which is all that `client start` has | 44 | 2 |
| A later long-lived circuit | about 500 | 25 |

Only a wait hides a visitor, and no wait that fits in a minute gives the crowd of a later circuit.

## The wait was tried, and undone

A client built no circuit for a random time of up to 18 s after its start. The test below then passed. Twenty starts on each lane, in the simulator:

| Seconds until ready: median, worst | Today | With the wait |
|---|---|---|
| `desk` | under 1 | 10, 16 |
| `reader` | 2, 2 | 12, 18 |
| `pocket` | 4, 4 | 21, 26 |

It also failed 16 of 57 tests of links and admission, beside two known bugs that stopped showing. Most only assume a quick start.
But `pocket` misses its opening, so it lacks spares for minutes: a fetch that today outlasts the loss of a tenth failed as "offline" (P3).

For that it gives about 13 candidates among 2 million clients, and under one among 100,000. It does nothing for a change of guard, which cannot wait without stalling every fetch. So the test would have passed with the leak still there.

Another design was not built: running clients could rehearse a start about twice an hour, with six new circuits and the checklists. By calculation that hides a follower's start among 18 at full size, at no wait. It does little for a visitor, whose fetch begins with the real start.

**Tests.** `privacy::starts::the_circuits_of_a_start_or_a_change_of_guard_are_all_gone_within_minutes`, and for what is left, `known_bug_b111_a_courier_cannot_tell_when_a_steady_client_started`.

## A change of guard that waits for the beat was tried

Tails now begin on a beat, except the standbys that take over. We made a steady link that takes over wait for the beat too. With `raid_wait`, 60 readers on 60 servers at 80 ms, and three seeds:

| Added wait, seconds | Standbys | The beat |
|---|---|---|
| Guard frozen, median | 1.10 | 3.17 |
| All fetches, p99 | 1.55 | 4.09 |

Couriers could then no longer tell an idle client's first tail after the change: 0.47, against over 0.9. Still it was not kept. A busy client's courier still sees its reads stop, and the next sees them asked again, so by reasoning the change stays dated to within a beat for just the readers who matter.

It was built again, and measured with a busy client. An idle one's first tail scored 0.52 ± 0.07. In 16 runs a steady reader's guard froze during a fetch, and the couriers' requests to holders were counted every 0.1 s:

| Seconds from the freeze | Standbys | The beat |
|---|---|---|
| The last request before the gap | -1.2 to 0.0 | The same, run for run |
| The first after it | 0.3 to 0.4 | 1.2 to 3.1 |

So the old courier still dates the change to 1.2 s, if it has the key and so knows that the file is unfinished. The wait would hide only what is first asked afterwards, and only on steady links. A frozen guard then costs 2.7 s, and three tests of failover fail. It was not kept.

**Test.** `privacy::tails::known_bug_b111_…` takes the place of the one above.
