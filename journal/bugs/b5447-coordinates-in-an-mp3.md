# B5447: `publish --yes` said nothing of coordinates in an MP3's tag

**Found by** a model tester, with `location=48.8584,2.2945`. The same tag in a FLAC file was warned of. 0.8 is silent on both.

**Cause.** ffmpeg ends the value with a NUL, which was taken for a part of the last number. B5034's test had built its tags without one.

**Fix.** A closing NUL is dropped.

**Test.** `media::coordinates_are_a_position_under_any_name`.
