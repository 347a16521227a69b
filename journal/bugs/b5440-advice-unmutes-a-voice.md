# B5440: the advice on hidden footage made a hidden voice audible

**Found by** a model tester of the fix for B5031, which caused it.

**How it showed.** After `ffmpeg -i COPY recoded.mp4`, the film was "checked", and played a silenced track, a further track or a fragmented film's trimmed end.

**Cause.** ffmpeg ignores a track's volume and a fragmented film's end, and picks the sound with the most channels.

**Fix.** `clean` drops a silenced track. The advised command takes the first track of each kind, and a length.

**Cost.** A file whose writer left the volume at 0 by mistake loses its sound. `clean` lists that as removed.

**Test.** `hidden_media::a_track_that_is_never_played_is_reported_and_not_copied`. No test runs the advised command.
