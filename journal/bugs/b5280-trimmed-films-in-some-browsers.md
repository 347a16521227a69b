# B5280 and B5281: what is left of B5031

**Found by** the model that fixed B5031, and a second reader. Both are open. [The design](../hidden-footage.md) has what was tried.

**B5280.** A film that begins between key frames no longer plays whole as it arrives (FILM1). The site fetches it first. Over 128 MiB, in Firefox and in WebKit on Linux, it begins at its next key frame, with a notice, and those two browsers play no film that is cut into parts.
MediaSource cannot decode a frame without showing it, and those browsers' own players show what was cut. `scripts/browsing/trimming.py` shows today's behaviour, and `known_bug_b5280_…` there marks it as open.

**B5281.** A clean copy keeps the hidden frames that shown ones are decoded from, and a fragmented film's trimmed footage (CLEAN4). `clean` and the summary warn of them. The frames can go only by recoding.
`hidden_media::known_bug_b5281_a_copy_has_no_trimmed_frame` is expected to fail.
