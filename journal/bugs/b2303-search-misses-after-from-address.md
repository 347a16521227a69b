# B2303: the first fix for B2242 made search miss words in silence

**Found by** a model tester of that fix, on real processes.

**How it showed.** A body had `From orlov@bank.example` and then lines like headers. Neither "orlov" nor a word in those lines was found, and the file counted as fully indexed.

**Cause.** The fix dropped the line for saves and searches alike, and the lines after it became headers that are not searched.

**Fix.** It was undone. Now only a save drops such a line, and this one is refused (B2460).

**Test.** `mailboxes::b2303_…` fails if search drops the line too.
