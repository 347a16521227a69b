# B1840: a post failed because another machine had posted with copies

**Found by** a model tester, on real processes.

**How it showed.** "Another machine has just posted to this feed, and after that this post costs more than was said", against PUB9.

**Cause.** The first plain post after one with copies paid for that one's room, which its plan could not know ([B62](b62-dearer-post.md)).

**Fix.** That of [B1440](b1440-feed-buys-room-again.md): a post with copies pays for that room itself.

**What is left.** A post with copies is still refused behind one with more copies than either it or the feed had. Its page becomes the way to that one, so it must have as many (FEED13), and may not cost more than was said (R24). A plain post is still refused behind a poster of 0.6.

**Second fix.** `feed post` then says the new cost and goes on, with what it has paid. It asks again where it asked before. The page and the SDK still give the error, since their user agreed to a price.

**Why the price cannot stay.** The page could keep its own few copies if the notice also kept the link to the other. But a notice holds 25 keys, and the two can have 47.

**Tests.** `setbacks::a_plain_post_costs_what_was_said_…`, `paying::a_post_behind_one_with_more_copies_…` on real processes, and `known_bug_b1840_…` for the rest.
