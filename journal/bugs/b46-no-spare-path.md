# B46: with only two working paths, a follower's feeds stopped

**Found by** the links tester, a model. With four of six paths and the stewards down, 1 of 3 posts had come after 240 s, and the client called itself online.

**Cause.** The short-lived circuit serves one feed for life (R20), and is replaced only by a spare. With no third path there was none.

**Fix.** When its timer has ended and every other path has failed, the client builds its successor on the same path. Only the timer leads there, so the guard learns nothing of demand.
That successor never runs beside it, or one path would pass for two (R9).

**Turned down.** Leaving the guard would let four failed paths move a client, where it now takes five. Letting the circuit change feeds would tie them together for certain.

**Wrong at first.** With one path left, the renewal restarted the count that leads to leaving the guard. The control of a test in `privacy::paths` caught that. It now needs both circuits to work.

**Cost.** While that lasts, one courier sees all of the reader's feeds in turn, and can link them by timing. With six paths it sees a fifth.

**Test.** `feeds::starved::a_follower_with_only_two_working_paths_hears_all_its_feeds`.
