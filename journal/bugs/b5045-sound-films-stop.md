# B5045: sound WebM films stop or are called damaged (open)

**Found by** two model testers, in Chromium, with dropped frames or a short sound track. Uncompressed sound is silent, and an outage's first minute is blamed on the film.

**Cause, from reading.** The player feeds Media Source from parsers of our own, which take no gap in a track and fewer codecs than the browser alone.

**To try.** As for [B5044](b5044-mp3s-play-from-the-wrong-place.md). No fix has been tried.

**Test.** None.
