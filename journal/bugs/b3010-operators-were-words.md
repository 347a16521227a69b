# B3010: `a OR b` and `Orl*` found nothing, and did not say why

**Found by** a model tester.

**Cause.** `OR` was a word that files had to have, and `*` was dropped like any sign. **Find names** had a third rule, by which both were letters.

**Fix.** `OR` and `AND` work. Wildcards, exclusions, nearness and brackets are refused by the one parser that the command, the SDK, the page and the site share. **Find names** takes quotes, `*`, `?`, `OR` and any script's digits. It and the command say when only a part of the publication was searched.

**Why no wildcards in text.** Not built, for two reasons in the stored format. A term's key begins with a byte of its hash, so the words with one prefix lie in up to 255 places, each a read. And a term of over 30 bytes, which is 15 Cyrillic letters, is stored as a hash, so those would be missed in silence.

**Why no exclusions.** The index holds guessed readings, and lacks the words of files that it could not read. `NOT` would turn both into files that are wrongly dropped or kept.

**Cost.** A search with `OR` reads its words' whole lists. A pasted phrase with `*`, or with `NOT` outside quotes, is now refused. One shell argument with ` OR ` in it is a query, where it was a phrase.

**Tests.** `b3010_…` in `shelf-index`, `shelf-browse` and end to end, and `browsing/searching.py`. The first two were seen to fail with planted bugs.
