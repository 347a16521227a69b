# B1943 to B1945: guesses at the order of lines passed for quotations

**Found by** a model tester of the fixes.

**How it showed.** "was un-" and a later "lawful" gave the snippet "was unlawful". A transcript's "A. No." and an amount were dropped as margins. A sheet's second spelling cut a phrase between two rows.

**Cause.** A half word is tried with several lines, and any line that recurred near an edge, or had no letters, was a margin.

**Fix.** A snippet now says when a guess has joined its lines. A margin must keep its distance from the edge three times in four. A sheet's second spellings follow each 128 KiB of rows.

**Left of B1943.** The file is still listed for the guessed word, and `known_bug_b1943_…` shows that. With no guesses, every word that a footnote splits would be missed in silence.

**Tried, and left out.** Only the first line of a page that can end the word was tried. That ends the example above. But of the five layouts in `a_word_goes_on_after_notes_margins_and_figures` it lost the real word in one, and two still gave a false one, such as "offdraft".
No rule on the lines can do both: "off-", "draft", "shore" and "un-", "related", "lawful" have one shape, and the true end is the second line in one and the first in the other. It would take knowing the language.

**Tests.** `quotations::b1943_…` and `b1944_…`. `word_is_text_and_sheets_are_tables` has B1945.
