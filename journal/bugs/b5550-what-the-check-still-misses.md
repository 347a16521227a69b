# B5550: what the check for covered text still misses (open)

**Found by** the model that fixed B5032 and B5033, while trying that fix.

- A scan's recognised word, if its pixels were replaced by a label of about its length. The place has ink, and only recognising the page again could tell whose. Calling every recognised scan partly checked would be true, and would say nothing.
- The target of a link whose words were replaced by others, with no bar. Most links lead to words that no page shows.
- A picture that an office file crops, and white text on a `.ppt`'s slide. Neither is read.

**Test.** `unshown::known_bug_b5550_…`, for the first.
