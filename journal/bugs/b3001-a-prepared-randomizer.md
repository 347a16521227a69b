# B3001: a courier could offer a prepared stripe as a randomizer, and later destroy the files on it

**Found by** a model, reading the code. The simulator then showed it on `pocket`, `reader`, `desk` and `newsroom`.

**Cause.** As in [B3000](b3000-a-lying-courier-parks-a-stripe.md), and the same two couriers picked for every copy of a story.

**Fix.** Randomizers are [seconded](../second-seals.md) like any stripe, which puts their blocks on their rightful holders. If the friends withhold them, the stack is made again, with pickers that the client draws.

With over three copies, a secret of the post orders the couriers' operators, and each copy starts at its own place in that order. It keeps to its two unless both circuits fail to reach one.
Counting each courier's picks was the other option, and was not built: a resumed post would forget the counts. The original's pickers are unknown, so each courier gets two of the new copies.

**Cost.** A withheld randomizer costs a token, as any lost one does (K41). Such copies do not use the stock, so each waits for its own download.

**Left.** With fewer answering operators than copies, or a store that is used up, a courier may pick for more than three.

**Tests.** `gangs::b3001_…` and `gangs::copies`.
