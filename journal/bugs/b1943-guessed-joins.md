# B1943 to B1945: guesses at the order of lines passed for quotations

**Found by** a model tester of the fixes.

**How it showed.** "was un-" and a later "lawful" gave the snippet "was unlawful". A transcript's "A. No." and an amount were dropped as margins. A sheet's second spelling cut a phrase between two rows.

**Cause.** A half word is tried with several lines, and any line that recurred near an edge, or had no letters, was a margin.

**Fix.** A snippet now says when a guess has joined its lines. A margin must keep its distance from the edge three times in four. A sheet's second spellings follow each 128 KiB of rows.

**Turned down.** With no guesses, every word that a footnote splits would be missed in silence.

**Tests.** `quotations::b1943_…` and `b1944_…`. B1945 has only the tester's script.
