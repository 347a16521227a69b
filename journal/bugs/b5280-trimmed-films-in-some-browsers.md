# B5280 and B5281: what is left of B5031

**Found by** the model that fixed B5031, and a second reader. B5280 is open. [The design](../hidden-footage.md) has what was tried.

**B5280.** A film that begins between key frames no longer plays whole as it arrives (FILM1). The site fetches it first. Over 128 MiB, in Firefox and in WebKit on Linux, it begins at its next key frame, with a notice, and those two browsers play no film that is cut into parts.
MediaSource cannot decode a frame without showing it, and those browsers' own players show what was cut. `scripts/browsing/trimming.py` shows today's behaviour, and `known_bug_b5280_…` there marks it as open.

**B5281.** A clean copy kept the hidden frames that shown ones are decoded from, and a fragmented film's trimmed footage, with a warning that the page's button did not show. That broke CLEAN4. The frames can go only by recoding, which `clean` never does, so it now refuses such a film.
The refusal's command names the tracks that are played by their numbers, since on the original ffmpeg would take one that is switched off (B5440).
The cost: a film that was cut between key frames must be recoded before it can be cleaned. No phone's files were tried. The tests are `cleaning::b5281_…`, end to end, and `hidden_media::b5281_…`.
