# B58: `stories --new` omitted a kept feed's first entries

**Found by** the feeds tester, a model. A feed was followed while empty, and had two entries at the next start. Neither was new.

**Cause.** Where new entries begin was taken from the last kept entry. With none, "empty" could not be told from "not checked yet".

**Fix.** `kept-follows` now lists the feeds that were not checked yet, at the start of its padding. Version 0.4 wrote zeros there and never reads it, so files open both ways.

**Cost.** In a file from 0.4, a feed that was never checked counts as empty, so once, all its entries are new.

**Test.** End to end, `keeping::the_first_entries_of_a_kept_feed_are_new_unless_it_was_never_checked`.
