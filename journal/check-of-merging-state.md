# A stranger's check of feeds and repair

**Question.** Do [merging feeds](merging-feeds.md) and [last copies](last-copies.md) lose anything that was confirmed, or show anything false?

## Real processes

Five clients published, fetched, posted, repeated, corrected and closed while holders failed. Three posted to one feed at once. The record was judged for exact bytes, three copies, numbers that are unique, rise and repeat, and what an old and a new follower list. The judge caught 13 of 13 errors that were planted in the record.

| Network | Faults | Keys | Posts | Fetches | Breaches |
|---|---|---|---|---|---|
| 21 servers | Kills, freezes, cuts, 5 wipes with restarts during the refill, 4 rollbacks, and outages of 8 or 9 of 14 holders in a row | 34 | 77 | 339 | 0 |
| 24 servers | 8 of 16 holders retire, 6 of them at once, among wipes and restarts | 23 | 49 | 248 | 0 |
| 15 servers, three operators, filled up | One operator's disks are wiped, then most of the other two's, with restarts during the refill | 18 | 21 | 208 | 0 |
| The first again, with the stewards' rewrite and the fixes below | The same | 33 | 79 | 336 | 0 |
| The second again, likewise | The same | 23 | 52 | 250 | 0 |

The first runs reported 68 breaches, such as lost entries. That was the judge's impatience: it gave a new follower 25 s, and each feed needs a circuit of its own, which comes every 30 s (B553). No run gave two entries one number, so such forks were checked only in the simulator. Posts count repeats.

## Found by reading

| Bug | Cause | Fix |
|---|---|---|
| B554. Two posts after a fork, a new follower of a feed with under 20 entries never listed the other branch. At any length a poster missed it | Later pages repeat the entries of the page that merged it, so nobody read that page | A page links to every branch that ends among its entries. Reading back further would have cost every post a page |
| B555. A closing left standing a false entry that it did not lead to. A thief could show one, put the true history back, and so hide it from the owner | Followers checked where closings lead only if there were several | They also do once they have seen a fork. Doing it always would read every page again, and disown true entries behind a lost page |
| B556. A correction marked the other branch's entry | Its mark was ignored unless the follower had both entries | It always counts |
| B552. A closing left out a branch that was only a pin | It took the heads of what it read | It takes what a post takes. It must stay free, or a thief could block it, so a pin's links get one key each, and a sixth branch is still left out |
| B552. A retirement lost such a branch | An heir with three pins dropped it and said yes | It says no, and the retirement waits. A head counts as kept, or any feed with four heads would stop all retirements. So does all of a closed feed, which no post can merge |

B550 stays: after a merge, nothing says which of two entries with one number was confirmed. A repeat that kept its number could so confirm the second.

A notice's titles gave nothing new to a reader of the address. Without it, a holder sees their total length to within 32 bytes, and so roughly how many posts the last 12 hours had.

## Repair

- Guards that had every last copy refilled holders that kept restarting. Seals on `pocket` with two holders down and three more failing gave a key with no short block.
- A rogue that denies what it handed over does make honest operators pay, and their real last copies still spread.
- **B551.** The reserve's test had demanded 40 free slots on each holder, and now only counts charges. The least room is 17. After a flood of 32 minutes, one lost holder filled every store, and three saved blocks stayed short.
  Only charged copies are held to half of the reserve, and their further copies are not. A ninth in place of a half would not help, since copies that were charged in the open room spill over too, and it would refuse real last copies sooner. The old demand is back, as an expected failure.
- Of seven bugs planted in the budget, its tests caught five. They missed a charge that is never refunded, and two servers of one operator that second each other. Both now fail a test.
