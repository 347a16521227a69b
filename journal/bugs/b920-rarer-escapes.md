# B920: search misses words beside rarer escapes, or split by tags in JSON

**Found by** a model, before 0.6 was released.

**How it showed.** `M\u{fc}ller` and `Off<b>shore</b>`.

**Cause.** The second reading of a passage did not know them.

**Fix.** It now also undoes these, `\f`, `\U…`, `%u…` and a terminal's colours.

**Test.** `words_are_found_through_readings_marks_tags_and_escapes` in `document/tests/saved/`.
