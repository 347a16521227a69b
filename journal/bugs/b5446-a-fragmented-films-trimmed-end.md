# B5446: the page played the trimmed end of a fragmented film that also begins between key frames

**Found by** a model tester, in Chromium, with an edit list that was patched by hand. 0.8 does the same.

**Cause.** Such a film was handed to the browser's own player, which ignores the end of a fragmented film's edit list.

**Fix.** A film whose edit list says where its fragments end stays with our player. Stopping the browser's player from its events was not built: they come four times a second, which would show frames.

**Cost.** Such a film begins at its next key frame, with a notice, in Chromium too (B5280), and is not played if it is cut into parts.

**Test.** `a_film_in_fragments_ends_at_its_cut` in `scripts/browsing/trimming.py`.
