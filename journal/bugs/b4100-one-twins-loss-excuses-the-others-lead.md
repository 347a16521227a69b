# B4100: on `amble`, one twin's lost packet excuses the other's lead (open)

**Found by** a second reader of [B4060's fix](b4060-the-judge-misses-leads-on-amble.md). It is a fault of the judge, and no leak is known.

The records are `leading(2, lambda at: at == N)` from `test_judge.py`, so the busy twin is two batches ahead for one look. The *idle* twin was then made to lose a packet at that look.

| At that look, the idle twin | N | Before 0d8c60ab | After it | Now |
|---|--:|---|---|---|
| Loses nothing | 90 | Caught | Caught | Caught |
| Has two batches held up | 90 | Caught | **Passes** | **Passes** |
| Has one held up | 92 | Caught | **Passes** | **Passes** |

With no lead, all three judges pass all three. Of eight such records, with either hold and N from 90 to 93, five pass every judge, so the oldest was not reliable here either.

**Cause.** `faults_on_amble` leaves a look out for both twins if either was held up. A loss on one line says nothing about the other.

**Lead.** Leave the look out of the drift, and out of the held twin's beat, but keep it in the other twin's beat.

**Reach.** The lead must last for one look, and fall on the other line's loss. A record with no packet out of order is judged in full.
