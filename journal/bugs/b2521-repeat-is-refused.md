# B2521: the repeat of a confirmed entry is refused while its number is shared (no fix in this protocol)

**Found by** the model tester of [B2306](b2306-interrupted-post-moves.md). It is the cost of [B1241](b1241-repeat-from-another-home.md).

**How it shows.** From another home, or after a restart, the repeat fails and names the entry's label. FEED3 says that it prints the number.

**Why no answer keeps both promises.**

| History | A repeat of A must |
|---|---|
| A fails, and one courier keeps its notice. B is confirmed as 2. A's notice turns up | Not print 2 (FEED4) |
| A is confirmed as 2, and its signers' disks are rolled back. B is confirmed as 2. A's notice turns up | Print 2 (FEED3) |

Holders end up with the same heads and pins in both, which the tests check, and a new home knows nothing else. So any answer breaks one promise. The refusal is the only one that says nothing untrue.

| Way out | Why not |
|---|---|
| Print the number always | Brings back B1241: one faulty courier gives two posts one confirmed number |
| Write down the numbers that a home was given | Helps only that home, and with the feed's secret shows who posted which entry |
| Let the earlier or the later entry keep the number | Either can be the unconfirmed one. A poster that has lost its turn announces later than the winner |
| Count pins | A failed post can have some and a confirmed one a single one, and the next notice takes them over |
| Seats reserve a number with each turn, and an unused one is skipped | This would do it, since the first history could not happen. But seats keep no turn on disk, and pages and followers of 0.6 allow no gap in the numbers. Not built |

**Tests.** `feeds::repeats::known_bug_b2521_…` is the second history, and `another_home_is_refused_…` the first.
