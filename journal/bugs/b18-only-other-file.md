# B18: saving one entry gave another's bytes

**Found by** the page tester, a model.

**How it showed.** A folder held `a\b.txt` and `a\\b.txt`. Asking for the second, with `--only` or the page's Save, gave the first.

**Cause.** `list` shows a backslash as two. The search tried that spelling first, for every caller.

**Fix.** `Service::save`, and so the page, takes the path byte for byte. The command takes either spelling, and refuses a path that fits two entries. `\x5c` then names a backslash without doubt.
Trying the exact spelling first would only have moved the bug to those who copy from `list`.

**Cost.** An app that passed a listed spelling to `save` now needs `save_typed`.

**Test.** `delivery::a_name_that_can_be_read_in_two_ways_never_gives_the_other_file`.
