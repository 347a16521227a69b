# B4060: on `amble`, the judge misses leads that it used to catch (open)

**Found by** a second reader of [B3801's fix](b3801-one-batch-breaks-r7-on-amble.md). It is a fault of the judge, and no leak is known.

The records are `on_amble` from `test_judge.py`, with the twins' ticks in step so that the old rule raises no false alarm.

| What comes down to the busy twin | Before 0d8c60ab | After |
|---|---|---|
| The same as to the idle one | Passes | Passes |
| One batch more, for good | Passes | Passes |
| Four batches early, in a second with a lost packet | Caught | **Passes** |
| A lead of two batches for ten such seconds | Caught | **Passes** |
| A lead of one batch, twice for 100 s | Caught | **Passes** |
| A lead of one batch in every other 3 s | Caught | **Passes** |

**Cause.** `drift`, in `judge_fast.py`, leaves out every second in which either twin has a packet out of order. A loss can only delay bytes, and the old rule allowed for that alone, for one second.
It also bounds only the lead's range, and not when the lead changes.

**Untried fix.** Leave a second out only if the twin that lost a packet is behind, and never two in a row. Hold the mean lead of each 30 s to within half a batch.
