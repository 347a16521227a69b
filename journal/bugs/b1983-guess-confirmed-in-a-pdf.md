# B1983: "Find in this PDF" confirmed a guessed phrase

**Found by** a model tester of the fix for B1732.

**How it showed.** "was un-", and a later line "lawful", gave a plain match for `was unlawful`.

**Cause.** The mark of a guess is a combining character, so folding dropped it with the accents.

**Fix.** Each passage keeps whether it is sure. A match that only guesses hold says so, as a snippet does. It is still offered, for the reason given under B1943.

**Check.** `pdf-find.js` was run in Node on written-out passages, before and after. No browser case covers the new sentence.
