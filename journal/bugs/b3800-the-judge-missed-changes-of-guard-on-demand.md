# B3800: the judge missed changes of guard that follow demand

**Found by** the second reader of [B3600](b3600-the-judge-took-a-warm-opening-for-demand.md). It is a fault of the judge, and no record shows the product doing this.

**Cause.** B3600 leaves out the 25 s in which a `pocket` link that was left opens as a warm one, if the change had a cause. Any server at fault is a cause, so under raids nearly every change has one.
A change uses links that are already open, so no check of openings saw it. A made-up client that changed guard at the start of each fetch broke P6 before B3600, and kept it afterwards.

**Fix.** P6 is broken if three or more of a `pocket` client's changes, and two thirds of them, come within 3 s of its becoming busy or idle.

**Left.** One or two such changes cannot be told from chance. On faster lanes the times of changes were never checked, and still are not.

**Test.** `test_b3800_…` in `test_judge.py`, which fails with B3600's judge.
