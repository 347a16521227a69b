# B1146: a correction from a second tab undid another

**Found by** a model tester of the page.

**How it showed.** Two tabs corrected entry 1. The second brought back the old file, and its question never named entry 2.

**Cause.** A correction could name any version of a story, and the highest number won.

**Fix.** It must name the current version. That is checked at the preview, and again once the poster has its turn.

**Test.** `feeds::repeats::only_a_storys_newest_version_…`, and the page's `a_stale_correction_is_refused_and_its_draft_is_guarded`.
