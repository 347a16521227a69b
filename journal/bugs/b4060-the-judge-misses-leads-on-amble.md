# B4060: on `amble`, the judge misses leads that it used to catch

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

**Cause.** `drift`, in `judge_fast.py`, left out every second in which either twin had a packet out of order. A loss can only delay bytes, and the old rule allowed for that alone, for one second.
It also bounded only the lead's range, and not when the lead changes.

**Fix.** A look is left out only if a twin lost a packet and received less than in the next second, as in the old rule, and never twice in a row.
And each link must keep its own beat. A total that rises on a steady beat stays within one batch of a straight line, whatever its phase. One that follows demand strays by up to two. A twin may stray by one batch, or as far as the other, and a tenth of a batch more.

That tenth is 40 ms on `amble`. In the real records a look took up to 24 ms, and links strayed by 1.01 batches at most.
Holding each 30 s's mean lead steady was not built: a lead in every other 3 s has a steady mean.

**Tests.** All four are now planted in `test_judge.py`, and so are a hold of two looks and one extra batch for good, with ticks in step. These six pass the judge of 0d8c60ab. A seventh, a hold with no loss, passed only the oldest judge.

| Breaches of R7 | Before 0d8c60ab | After it | Now |
|---|--:|--:|--:|
| Sixty machines | 13 | 9 | 9 |
| A later run on one machine | 13 | 0 | 0 |
| Another | 7 | 1 | 1 |
| Records that are caught, of 400 with a random lead or lag of 1 to 4 batches for 1 to 30 s | 255 | 165 | 381 |

**Limit.** The oldest judge caught 4 of the 19 that pass now. In each, one batch is seen at one look just before it is due, as a late look would see it.

**Also seen.** With the planted twins' ticks 400 to 600 ms apart, the rule for single seconds raises a false alarm just after the visit, where only the link on `pocket`'s beat is left. It did so before this change.
