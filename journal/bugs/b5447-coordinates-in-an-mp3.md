# B5447: `publish --yes` says nothing of coordinates in an MP3's tag (open)

**Found by** a model tester, with `location=48.8584,2.2945`. The same tag in a FLAC file is warned of. 0.8 is silent on both.

**Likely cause.** ID3's closing NUL is taken for a part of the text. It was not traced, and there is no test.
