# B1840: a post failed because another machine had posted with copies

**Found by** a model tester, on real processes.

**How it showed.** "Another machine has just posted to this feed, and after that this post costs more than was said", against PUB9.

**Cause.** The first plain post after one with copies paid for that one's room, which its plan could not know ([B62](b62-dearer-post.md)).

**Fix.** That of [B1440](b1440-feed-buys-room-again.md): a post with copies pays for that room itself.

**What was left.** A post with copies was still refused behind one with more copies than either it or the feed had. Its page becomes the way to that one, so it must have as many (FEED13), and may not cost more than was said (R24). A plain post was still refused behind a poster of 0.6.

**Second fix.** `feed post` said the new cost and posted again. The page and the SDK still gave the error.

**Third fix.** The poster itself sets the difference aside, says so and goes on, in the turn that it has. The command's loop and `PostError::Dearer` are gone. The command prints the surcharge, the page shows it under the post, and the SDK has `Feeds::on_surcharge`.

**Cost.** The page and the SDK now pay more than their preview said, as the command did, where a repeat would have paid the same ([B2522](b2522-post-costs-more.md)). If the further tokens would stand out, the command fails and no longer asks a second time.

**Tests.** `setbacks::a_plain_post_costs_what_was_said_…` and `a_post_that_has_become_dearer_…`. On real processes, `paying::a_post_behind_one_with_more_copies_…`, and the page's case of that name.
