# B712: a private window draws new guards at each load (no fix)

**Found by** model reviewers of the site, with [B1169](b1169-browser-forgets-bridges.md).

**Why no fix is possible.** Guards are ranked by a secret of the reader's own, and such a window keeps nothing. Ranking them by what the browser shows of itself would let a site or guard work them out, and so tell readers apart.

**Test.** `known_bug_b712_…` in `browsing/ways.py` erases the site's data, as the end of a private window does, and finds another secret after the next load.
