# B1185: a stamped scan counts as fully indexed

**Found by** a model tester of 0.6.

**How it showed.** Two courts' stamps had 26 words.

**Cause.** Any 21 words on the page passed for a text layer.

**Fix.** Each large picture needs invisible words on it, or words over much of its inner height and width. Strips and tiles add up to one picture.

**Test.** `a_scan_is_whole_only_with_its_text` in `pdf/tests/pages/whole.rs`.
