# B534: an edit that kept size and time was noticed only at the end

**Found by** a model reviewer.

**How it showed.** The whole publish was paid for, and gave no key.

**Cause.** The watcher compared only sizes and times of modification.

**Fix.** It also reads the time of the last change of any kind, which no program can set back. That alone proves nothing, since a change of mode moves it, so the file is hashed once each time that it moves. On Windows it is NTFS's time of change, for which each file is opened at each look. A disk with no such time, such as FAT, shows the edit only at the end.

**Tests.** `an_edit_that_keeps_size_and_time_is_seen_at_once_and_a_change_of_mode_is_none`.
