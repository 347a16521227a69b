# B100: the upgrade from 0.3 brought disowned entries back

**Found by** the upgrade tester, a model. On 0.3 an owner closed a feed, and closed it again with `--after 1`. After the servers' upgrade, new followers listed entry 2 as the owner's, or called the feed forked.

**Cause.** 0.3 encrypted each closing afresh, and 0.4 refuses a closing whose bytes differ from one that it has. The first closing was still on the disk, as outdated records are, and whichever was loaded first won. Holders then refused each other's for good.

**Fix.**

- A holder loads the later of two rival closings (`in_loading_order`).
- A holder that meets a rival while comparing asks the feed's 36 seats (`notices/closings.rs`). The later and stricter one stands if a quarter have it, and otherwise the majority's. That mends holders that 0.4 left disagreeing, after the outdated record is gone.
- A follower calls two closings a fork only if what they decrypt to differs.

**Why a quarter.** Holders cannot decrypt, so 0.3's second closing looks exactly like a thief's attempt to swap the page. Only the number of holders tells them apart. About half loaded each one. With a tenth of the operators hostile, a quarter of the 36 are so for under 1 feed in 100, and the thief cannot choose the seats.

**Cost.** That same 1 in 100: before, no number of servers could change an honest holder's closing. If fewer than a quarter still have the second closing, all settle on the first, and the owner must close again with `--after`. One new call, 67, which 0.4 answers as unknown.

**Tests.** `feeds::holders`: `of_two_closings_that_0_3_left_on_the_disks_the_second_stands`, `holders_with_rival_closings_come_to_agree_on_the_owners_last`, `a_follower_that_hears_both_closings_of_0_3_sees_no_fork`.

**Rejected.** Taking any stricter closing lets a thief swap the page. Loading the highest rank would bring a stranded closing (B80) back at each start.
