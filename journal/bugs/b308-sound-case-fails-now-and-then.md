# B308: a browser case failed now and then in Firefox

**Found by** the client's fixer, a model, in a run of all cases: `a_cut_picture_and_a_missing_track_are_named`.

**Cause.** With no sound card, Firefox fails with `OnMediaSinkAudioError` as soon as it plays. The page's error then replaces the notice, so the case passed only if it looked in between. Earlier builds do the same.

**Fix.** The case pauses the player before it starts. Its check is the same, and it passes with a wait of 4 s put before that check.
