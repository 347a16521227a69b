# B311: at a short grace period, a guard with an acceptor gains evidence of a poster (open)

**Found by** the game in `feeds::own_guard`, which scored 0.36 at a grace period of 20 s. To a spy that is as good as 0.64.

**Cause.** A step of a post reaches the acceptors only at a moment, and there are four in each grace period. A guard can hold its client up for about 2 s without losing it, and so move a step to the next moment.
The evidence grows with the stall's share of the gap, which is 40% at 20 s and under 3% at the default of five minutes.

| Attempt | Result |
|---|---|
| One moment in each period, built and measured | 0.43 ± 0.08 over 48 trials, which passes the test and still leans the same way. Each step waits four times as long. Couriers refuse a moment that is not one of theirs, so it would also stop posts from 0.4 |
| The client alone uses only every fourth moment | Not built. Its posts would be as slow, and a claim keeps its place for only 45 s or three gaps, so with a longer period it would lose its turn between steps |
| A random wait before each step | Not built. It would blur the test's rhythm of 4 s, but a guard that stalls before every other moment moves as many steps as before |

Only a longer gap helps, and a longer grace period already gives that. So the attempt was undone.

**Test.** `feeds::own_guard::known_bug_b311_…`, which is ignored because it takes minutes.
