# When a client leaves a guard

**Problem.** R7 lets a link change only for its guard's faults. R9 needs a client to escape a guard that denies it paths, and the client cannot tell that from relays that are down.
Five timers decided between the two. Each search of the simulator found a link that could not meet one of them at its own rate, and each was patched with a longer time.
A warm `pocket` link needs about six minutes for a circuit, and had 60 s. At `db34344`, 6 of 15,000 fresh seeds failed so.

| Option | Verdict |
|---|---|
| Longer timers again | Not built. A time that suits `pocket` when it is busy rebuilding would hold it on a bad guard for minutes |
| Leave once every other path has failed once, after a grace | Built first. It mended the known seeds. On paper it still leaves when paths fail one after another and come back unseen, so it was never searched |
| **Leave once every other path has failed, and has failed again after a grace** | Chosen. A path that comes back within the grace is found, at any rate of the uplink |

Three smaller rules follow from the same idea.

- **A warm link is never replaced for lacking circuits** while the active one works. It builds all six in seconds once it is active.
- **A better guard returns after its minute** if it has had its circuits since it went warm, even if it has lost them again.
- **Only circuits that bring cells count.** A guard that built circuits and ran none had counted as sound, and held a `pocket` client past the test's 45 s.

**The price.** A guard that keeps its link and denies every path is left later than the timers' 1.5 s (9.4 s on `pocket`) after the last circuit. Seconds from the fault, in the simulator:

| The guard | `pocket` | `reader` | `desk` |
|---|---|---|---|
| is cut off from all middles | 28.1 | 10.7 | 8.8 |
| has its links to middles reset | 21.9 | 5.2 | 2.6 |
| builds circuits and runs none | 41.2 | 9.2 | 3.0 |
| has five of its six couriers killed | 63.1 | 18.1 | 11.0 |

The last row was 40 s, 10 s and 10 s by the timers, and the lane runs at half its rate meanwhile. So a long fetch on `pocket` can lose about 30 s where it lost 20.
By calculation that befalls about one client in 800 when a tenth of the relays fail. Five pairs of handshakes take that long on its uplink, and we found no cheaper proof.
At first only two paths were tried at a time, and `reader` took so long that the roster dropped the dead couriers first. A test of R9 caught that.

A guard that builds circuits and then says "no room" to each run is still not left, since in a real rush every guard would say so. The client calls itself busy.

Raids cost what they did. `raid_wait --seeds 16`, added wait in seconds, before and after (`1d3c984`):

| Round trip and loss | p99 of all | A frozen guard is left after (p50) | Needless changes an hour |
|---|---|---|---|
| 0 ms, none | 0.67, 0.67 | 0.26, 0.26 | 0, 0 |
| 80 ms, 0.2% | 1.57, 1.58 | 0.48, 0.48 | 0.09, 0.07 |
| 150 ms, 0.2% | 2.97, 2.79 | 0.70, 0.68 | 0.23, 0.21 |

## Twins that left a sound guard

On nine machines two `reader` twins left a guard that no fault had touched, and the busy one did so again and again. That record names no reason, so clients now count them (`guard_changes`).

**Our first guess** was the timers above, with slow rebuilding after a raid. We simulated 60 readers for ten minutes at 80 to 150 ms and 0.2% loss, with 12 of 40 relays dead. None of the 52 that had two whole paths left for lack of circuits.
Then we added stalls, about one a minute on each machine of a kind. Guards left as silent:

| Stalls | Before | After |
|---|---|---|
| None | 4 | 0 |
| Relays, up to 1.5 s | 13 | 1 |
| **The client, up to 1.5 s** | **24** | **0** |
| Relays, and guards up to 0.7 s | 127 | 110 |

**Cause.** A circuit took its round trip from the cells in flight. After a stall few are, so its shortest round trip read far too short for the rest of its life, up to 45 minutes.
The guard's patience followed that figure down to 0.2 s, and each ordinary lost packet then looked like a frozen guard. A busy process stalls more, so this was a way for demand to reach the link.
It fits the busy twin's many changes, but that record cannot prove it. The same figure also shrank the circuit's window.

**Fix.** Round trips are timed. And a guard's patience now follows that link's own round trip, since distrust of a courier can change which circuits run.
The last row is as it should be: a guard that stalls for longer than the patience cannot be told from a frozen one.

**It was not the only cause.** A later run on eleven machines had the new patience, and twins left a guard again, as silent, the idle one among them. All lines lost packets for a second
when every server acted on a new roster at once ([history-checker](history-checker.md)). One link then waits for a retransmission while another answers its ping, just as with a frozen guard.
Waiting for both warm guards' answers would spare some of those changes, and delay every client whose raid took two guards. We did not build it.
