# B5600: a dead courier left a visit's leg with no tail for seconds

**Found by** tracing visitors among 240 real servers, with `lane_use.py`.

**How it showed.** A megabyte took 5.5 to 6.2 s where it needs 2.7 or 4.5. In a raid a tenth of all new tails go to a dead courier. The old tail ended on its beat all the same, and a new order could not arrive before the next one.
A spare leg can take over, but often none had the same middle.

**Fix.** If the next courier has not answered by the end of a visit's tail, the middle gives that courier up, and the tail runs for one more beat. It does so once, and not if the client wants to leave the tail or step down.
The client sees that no handover has come, and goes on asking. No message changed.

The late courier is dropped even if it then answers. Otherwise two spying couriers could link their tails, by one answering late and the other watching its tail grow.

**What a courier learns.** That the client was there a second before the tail's end, as for nearly all tails, and 2 s more of its errands. Before, a client often went back to that same courier for a whole new tail.

**Gain.** Among 3,000 servers, the lane's idle time in fetches that lost a tail fell from 0.38 / 1.94 s (median / p90) to 0.24 / 0.69, which is that of any change of tail. Warm holders came in the same run, and took other changes of tail from 0.31 / 0.90 to 0.24 / 0.62.

**Tests.** `b5600_…` and `a_tail_runs_on_only_once_…` in `shelf-circuit`.
