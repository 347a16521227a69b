# B5602: once the line to the holders has been too narrow, reads keep it full (open)

**Found by** [a run among 3,000 real servers](../where-the-time-goes.md#what-failed), fifty to a tunnel. For nine minutes next to no read ended, while holders sent about twenty times the blocks that readers had asked for.
We stopped the fleet under a minute after its readers, so we do not know whether it would then have recovered. The fault that began it was ours, and the code reads as 0.8 does.

**Cause.** Behind a queue of a few tenths of a second, pings are late too, so every holder looks dead. A courier asks the other two, then the fallbacks, then rebuilds each stripe, and then seeks spare copies. Its tail ends before any of that, and the next courier starts afresh.
Holders that *say* that they are busy stop this. A full line between them and the courier says nothing. One courier's own line, or one provider's, is such a line.

## In the simulator

`visits::congestion` has 12 visitors among 90 servers, whose calls share one queue with no loss. A dip leaves it half of what their reads need, for 10 s.

| The line, in times that need | Main | The trial (86f74f37, removed in fc975f26) |
|---|---|---|
| 3, no dip | Collapses within 20 s | Every fetch under 2 s |
| 6, no dip | Collapses within 20 s | Not run |
| 12, no dip | Every fetch under 2 s | The same |
| 12, with a dip | Fetches take over 30 s, a minute later | Recovers within 20 s |
| 3 or 6, with a dip | Collapses | Collapses |

Main's first two rows had a grace period of 20 s, which makes it worse, since stewards then drop servers.

**The trial** asked a further holder only if some reply had lately come in time, or a later ping to six others had come back. In one queue, that ping is behind the reply that it waits for.
With it `capped_holders::busy_readers_keep_their_lanes_…` and `repair::capped::repair_comes_ahead_…` failed, and that was not traced.

**What it taught.** A popular block needs no call, so it is no sign that the line is clear. A search must not go on when its probes fail. Asking all three holders that were put off triples the load.
What still fills the narrower line is probably requests that time out after 2.5 s, are sent all the same, and are asked again on each new tail.

**To try.** Mend the trial's two tests. Then have a courier refuse a visit's reads while its probes go unanswered, and a client wait longer after each tail that brought nothing.

**Test.** `visits::congestion::known_bug_b5602_…`, which is expected to fail.
