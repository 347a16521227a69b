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

Only a wait hides a visitor, and no wait that fits in a minute gives the crowd of a later circuit. A wait of 14 s would pass the test below and keep P3. We did not build it: it gives ten candidates only on a full network,
a change of guard cannot wait without stalling every fetch, a link that builds nothing while it opens needs minutes for its spares on `pocket`, and an excess client could no longer hear "busy" within 20 s. Those last two are by calculation.

**Tests.** `privacy::starts::the_circuits_of_a_start_or_a_change_of_guard_are_all_gone_within_minutes`, and for what is left, `known_bug_b111_a_courier_cannot_tell_when_a_steady_client_started`.
