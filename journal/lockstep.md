# Lockstep hides a guard's marks, but costs too much

**Problem.** A guard that disturbs one steady client sees nothing itself, but the couriers and holders see the disturbance, and so learn whose fetch, publish or post it is.

**Decision.** We built a defence for the `reader` lane (`f9ff5f8b`), and took it out again (`e46b8cfc`). It wins the guard's games.
It misses each price by a little, falls short from the courier's side, and opens an attack of its own. B111 stays open.

## The games

`privacy::collusion::steady`, played by `--example collusion`, at 80 ms with 0.5% loss. A coin says whether the client is attacked. It is alone on 18 servers and 20 to 36 s old, and **every** courier and holder spies.
A logistic regression learns from seven worlds and is scored on the eighth. The seeds, 1000 to 1007, were not used while building. To play them against the defence, check out `b7b9270f`.

The guard's ten attacks take turns: it delays, slows down little by little, bunches, drops either way, spoils cells, kills a leg, hangs up, freezes and revokes. The courier bunches, stalls, lies and dies.

| AUC | Trials a side | Without | With |
|---|---|---|---|
| A guard, in mid-fetch | 400 | 0.996 | **0.494** ± 0.04 |
| In a publish | 400 (200 without) | 0.995 | **0.466** ± 0.04 |
| In a post | 400 (200 without) | 0.987 | **0.517** ± 0.04 |
| A courier, scored by guards and a watcher | 400 | 0.80 | 0.558 ± 0.04 |
| Only its stalls; only its death | 64 | | 0.62; 0.69, ± 0.10 |
| A guard delays small fetches that follow each other | 48 | 0.99 | 0.69 ± 0.12 |
| A watcher cuts the line for 3 s | 48 | 1.00 | 1.00 |
| **A middle stalls, scored by a watcher of the line** | 48 | 0.50 | **0.94** ± 0.12 |
| Planted: the middle passes 0.3 s on. Each of the first four games | 48 | | 0.995 or more |
| No attack | 48 | 0.51 | |

## The price

`raid_wait --first 100 --seeds 8`, added wait in seconds. "Far" is 80 ms with 0.5% loss. Bytes are from `--servers 12 --clients 400`, where links are full. We tuned on four of these eight seeds.

| | Without | With | Limit |
|---|---|---|---|
| In a raid, p99 | 0.82 | **1.13** | 1.1 |
| The same, far | 1.83 | **2.53** | 2.3 |
| Small files with no raid, p50; far | 0.32; 0.77 | 0.38; 0.90 | |
| KB a reader-second | 113.2 | 120.3, calculated from the last row below | 120 |
| A client's uplink, KB/s | 3.2 | 6.9 | |

Every errand but a fetch's first also takes 2 s longer. Visits' lanes were not changed.
Fetches that lost both circuits or their guard are 6% of all, and 44% of the slowest 1% (63% far). Their faults are paid for one after the other, since no leg's cell is looked into while the other's is missing.

## The design

- **The middle makes one cell on every tick,** on a grid that all legs share. It judges couriers itself, and begins one of a running leg's two standbys, so the guard sees no change.
- **The client answers each cell with a plan,** which the middle passes on 2 s after that tick. An upward cell has room for two parts. The second goes on at once, or holds another plan after a delay.
- **Only a fetch's first order goes at once,** and what it asks again after losing a tail. Publishes, posts and feeds never do.
- **The client takes both legs' cells in step,** 25 ms apart at least. So the dispatcher gets the same events in the same order, and needed only its clock replaced.
- **A late leg's middle is asked through a warm guard.** If it answers, the active guard is left, and both legs resume with a ticket and repeat their cells. If not, a spare takes over.

The first design's `Span`, `Double` and idle mesh were not needed. Standbys could not go: without them a dead courier costs over 3 s. In all it added 1,940 lines, and replaced nothing, since other lanes kept the old way.
`pocket` has no room in its month for the second part. `desk` would need tail cells of two sizes, and an opening to catch up in. Neither was tried.

## What each change gave

| p99 in a raid, on 3 or 4 seeds unless it says | Near | Far |
|---|---|---|
| First version. Prompt errands went to the tail that plans go to | 12.2 | |
| That fixed, and repeated cells skipped (half as many clients) | 1.95 | |
| Reads shared out exactly among tails that end and begin; a lost tail's successor begins at once | 1.47 | |
| Room for handshakes in the uplink. Plans had taken every cell that those left | 1.46 | |
| 1.6% more payload for lost ticks, and two verdicts a tick sooner | 1.16 | 3.02 |
| The warm guard times the question, since only it knows how far away middles are | 1.28 | 2.92 |
| A fetch queues 12 s ahead and not 6; plans that are behind leave room for prompt parts | 1.13 | 2.56 |
| A draining tail is judged too. **This was committed.** 8 seeds | 1.13 | 2.53 |
| 2.3% more payload, a longer backlog, and half the wait on a link that is up. 8 seeds, 121.0 KB | 1.15 | 2.40 |

We guessed that more payload would buy the rest. It halved large files' wait and left the near p99 alone.

## What another try must solve

With an earlier version, 31 of the simulator's 834 tests failed. We did not check that all were lockstep's. Many only reach into the old mechanism, or time a chain of errands. These do not:

- **A middle can signal to a watcher.** The question leaves at once on a warm link, and an answer changes the guard. That breaks P6, and lets a spying middle, a holder and a watcher name the reader.
  The client cannot tell a middle that stalls from a guard that drops. Asking on the warm link's own tick would hide the question, for up to 2 s more, but not the change.
- **A guard must be left within the horizon,** so it is left over a packet that is lost twice, and sometimes after a pause of 1.5 s in the client's own line.
- **Spare legs still tell their guards of a courier's death,** with frames outside the cells. That is the best clue in the courier's games.
- **Deeper queues feed an overload.** Slow holders served 1.59 blocks for each one needed, against a limit of 1.4. A megabyte beside a followed feed's stories took over a minute.
- **On links with three tails,** couriers told a first tail with 0.59 and a last with 0.66, in that earlier version. We did not trace it. `Skip` and standbys both depend on the client being heard.
- **A first order, and a repeat after a courier's death, still carry the guard's timing.** No game combined a dying courier with a delaying guard, or used long paths.

Publishes and posts need no prompt parts, and have no limit on waits in raids. Lockstep for `desk` alone, with every errand planned, may be the better next trial.
