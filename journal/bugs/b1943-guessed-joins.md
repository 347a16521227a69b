# B1943 to B1945: guesses at the order of lines passed for quotations

**Found by** a model tester of the fixes.

**How it showed.** "was un-" and a later "lawful" gave the snippet "was unlawful". A transcript's "A. No." and an amount were dropped as margins. A sheet's second spelling cut a phrase between two rows.

**Cause.** A half word is tried with several lines, and any line that recurred near an edge, or had no letters, was a margin.

**Fix.** A snippet now says when a guess has joined its lines. A margin must keep its distance from the edge three times in four. A sheet's second spellings follow each 128 KiB of rows.

**Left of B1943.** The file is still listed for the guessed word, and `known_bug_b1943_…` shows that. With no guesses, every word that a footnote splits would be missed in silence.

**Tried, and left out.** Only the first line of a page that can end the word was tried. That ends the example above. But of the five layouts in `a_word_goes_on_after_notes_margins_and_figures` it lost the real word in one, and two still gave a false one, such as "offdraft".
No rule on the lines can do both: "off-", "draft", "shore" and "un-", "related", "lawful" have one shape, and the true end is the second line in one and the first in the other. It would take knowing the language.

**Why no fix is possible, for a second reader.** Take two PDFs whose first page ends in "un-", and whose second has the lines "related" and "lawful". In one, "related" is the text and "lawful" follows it. In the other, "related" is a running header or the end of a figure's caption, and the text goes on with "lawful".
The two files can be the same, byte for byte: a PDF need not say which lines are text. So no rule, even one that knows the language, gives "unlawful" for one and not for the other. Each rule must pick one of three errors:

| Rule | Error |
|---|---|
| Never join across other lines | The word is missed in silence |
| The same, and count the file as not fully indexed | The word is still missed, and most hyphenated reports would be counted, so the count would say little |
| Join, and say that it is a guess | A file is listed for a word that it may lack |

The third is the only one that a reader can check, and it is what we do. No promise is broken where a snippet is shown, since it says that it is a guess. With `--no-snippets`, or for a single word in a file of over 1 MB, there is only the path.
A mark for guessed words in the index could say so there too. It would need a new version of the format, and would not end the guess.

Text for `docs/reference/search.md`: "Where a page or column of a PDF ends inside a word, the file does not say which line goes on with it, so several are tried. A file can then be listed for a word that it lacks. Its snippet says that the lines were joined by a guess."

**Tests.** `quotations::b1943_…` and `b1944_…`. `word_is_text_and_sheets_are_tables` has B1945.

## A second model reader's verdict

**A fix is left to try, so it stays a known issue.** I agree that the guess cannot be ended.
But with `--no-snippets`, or for one word in a file of over 1 MB, the file is listed as a plain match, against FIND1. The mark in the index that is named above would end that. The row could then be a limit.

## The mark in the index

A term now has a second list: the files that have it only in guessed passages. A search says of such a file that it is a guess, on the page, on standard error and as `is_guess`. A word that runs into a likely header was the one guess with no mark, and has one now.

| Option | Outcome |
|---|---|
| Leave guessed words out of the index | Misses every word that a footnote splits |
| A term of its own for each guessed word | Its key lies in another leaf, so each word of each search would read one more |
| A spare weight | Long lists' weights are not all read, and old readers would rank such files first |
| **Entries straight after the term's own** | Chosen. They mostly share its leaf. Old readers never ask for those keys, so the version stays |

A long list can cost one more leaf, in the same round of reads. The guess itself remains, for the reason above, so the row has moved to [the reference](../../docs/reference/search.md#queries).

`known_bug_b1943_…` asked that no guess be made, which the proof above rules out. `b1943_…` in the index's tests and in the end-to-end `search.rs` take its place.
