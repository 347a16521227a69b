# B1184: search misses words that a PDF plainly shows

**Found by** a model tester of 0.6.

**How it showed.** `M¨uller`, `S ecrétaire` and `Orlov1`.

**Cause.** An accent was a letter. The renderer stretches a substitute glyph to its stated width, which was then stretched again. Size and height played no part in ending a word.

**Fix.** An accent joins the letter under it. The stretch is taken out. Where a gap or a raised glyph may or may not end a word, the passage is indexed each way.

**What failed.** No one threshold serves both `Orlov¹` and `H₂O`. The renderer does not tell its stretch, so the glyph's outline decides whether there was one.

**Test.** `words_are_whole_through_accents_marks_and_spacing` in `pdf/tests/pages/whole.rs`.
