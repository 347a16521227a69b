# B1440: a feed bought the same room again

**Found by** a model tester, on real processes.

**How it showed.** With posts that took turns between `--copies 2` and none, every plain post paid two tokens.

**Cause.** Paid room is the size of the present pointer. That had three keys after a plain post, and two after one with copies, so a paid share was forgotten each time.

**Fix.** After a post with copies, the pointer repeats the page's first key in the place that the next plain post will need. So no post makes it shorter, and no plain post makes it longer. Followers of 0.6 read that link as a page that they have.

**Turned down.** Padding with zeros: 0.6 refuses bytes after a pointer. A count at each holder: a new or restored holder would not know it.

**Cost.** The share is paid one post sooner, and such a notice is about 140 bytes longer. The room that a repeat needs to join three branches or more is still not kept.

**Tests.** `setbacks::posts_with_and_without_copies_…`.
