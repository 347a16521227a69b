# B1087: `--exclude` missed letters outside ASCII, and was ignored for a zip

**Found by** a model tester of homes.

**How it showed.** `source-?.txt` published `source-Ö.txt`. Given with a single zip, a pattern did nothing, with no word.

**Cause.** `globset` fits bytes. And patterns were only ever tried on a folder's own entries, though readers' paths lead into zips and mail.

**Fix.** The library still parses the pattern, and its expression is compiled over letters. `?` and a class take a letter's accents along, since not all compose. A pattern stops the publish if the source is no folder, if it fits anything inside a zip or mail, or if it leads through a file of any kind.

**Turned down.** The `glob` crate fits letters, but has no `{a,b}` and no escapes, so patterns that work today would fit nothing. Refusing every pattern that fits nothing: an edition is published with the same patterns, after the file is deleted. That stays a warning, so a bare name that lies only in a tar or 7z is not refused.

**Tests.** `a_pattern_fits_letters_however_they_are_composed`, `an_exclusion_that_cannot_apply_stops_the_publish`.
