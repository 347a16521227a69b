# B3380: under heavy turnover, a few blocks got ever more spare copies (fixed in part)

**Found by** a simulated month (`raids::churn`). It has 60 servers that are 45% full, and repair is capped in the target's proportion. Every server restarts each week, and those that leave are replaced. A week lasts 120 grace periods, not 2,016, and the dates jump.

**Cause.** While newcomers keep coming the fleet is always growing, so servers that are away stay on the settled ring. A block whose three holders there had all gone was an orphan again at each restart of a keeper, though repair had moved it long before. A keeper passes such a block on twice before it asks.

**Fix.** Three holders that are all away make no orphan.

| Turnover a month | Most spare copies of a block | Blocks with none, of 336 | Fewest saved copies at the end |
|---|---|---|---|
| 5% | 6 | 0 | 3 |
| 50%, before | 29 | 5 | 3 |
| 50%, after | 18 | 5 | 3 |

Each row is one seed. No stripe was lost, and nobody acted but to admit.

**A wrong guess:** that the multiplying copies were what left other blocks with none. That number did not change. More likely, keepers leave faster than the timetable and its three rounds ahead replace them.

**Left.** The third holder's leaving still triples a block's copies, even if the other two left weeks before. Leaving that out would trust that repair had followed, which a capped one may not have.

**Test.** `orphans::tests::a_restart_does_not_make_orphans_…`.

## Why five blocks had no spare copy

At the end of the same month, blocks had 0, 1, 2, 3 and more copies 5, 27, 117, 105 and 82 times. Old keepers were full, and the last eight newcomers had filled a third of their room.
Givers had long been three rounds ahead, so copies came at the timetable's pace of one in nine days. Keepers left at 1.8% a day, and repair evicted more.

**A wrong guess:** that rounds passed blocks before repair had brought them. They did, and now wait (`restarts::the_round_after_a_loss_…`). But that month then left six such blocks.

**No faster timetable can be paid for.** A round sends a third of all blocks. One for each 4% that leaves is twelve a month here, or four times a holder's blocks, and the purse of calls has 1.75 for everything.
Exact mending would cost only what was lost, and needs [the keepers' tags](../spare-copies-by-timetable.md#after-a-loss), which are not built.

**What it risks.** With those counts, a raider who takes a column's holders and each keeper with a chance of 21% kills it with 5.0%. With the two sure copies of a full fleet it is 4.4% (calculated).

**In 0.8, then.** Tried: waiting for repair before a round, which changed nothing here. Only calculated: a faster timetable, which no plan pays for, and copies that last four rounds.
Not built: the keepers' tags, which need secret shares at the stewards and a new field on every giver's disk. [B3802's fix](b3802-some-blocks-are-a-spare-copy-short.md) removes shared keepers, but not this cause.
