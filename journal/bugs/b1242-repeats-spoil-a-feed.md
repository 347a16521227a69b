# B1242: repeats could spoil a feed for good

**Found by** a model tester, from reading.

**How it showed.** In the simulator, every post fails with "someone else with the feed's secret has made it unusable".

**Cause.** A repeat has no page, so the branches that it merges stay in its notice. Past 20 links, no page can follow. A closing also dropped such links, as if a newest page led to them.

**Fix.** A repeat that would carry more than seven is refused, and says that a new post joins them. A post leaves pins for the next one if their links do not fit. A closing keeps such links first, and warns of any that it drops.

The test also showed that a follower kept only 8 entries under one number, though a page can merge 20 branches. It now keeps 32.

**Test.** `feeds::merging::repeats_that_keep_meeting_new_branches_…`.
