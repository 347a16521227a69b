# B1044: a repeat was posted again while a page was out of reach

**Found by** a model tester, on real processes.

**How it showed.** A corrected story became the newest entry, uncorrected.

**Cause.** "Not found" was taken for proof that the page did not hold the post.

**Fix.** An unread page is a gap in the history, and a gap stops any post that it could matter to. Whole headlines stand in for a lost page, and the next page then repeats them. `--despite-gaps` keeps a feed usable once a page is lost for good.

**Cost.** After such a loss, each post needs the flag until the gap is 1,000 entries back. Ignoring gaps that are over 20 entries back was turned down: it is the same guess, made less often.

**Test.** `feeds::repeats::a_lost_page_stops_posts_…`, and `feeds::desks`.
