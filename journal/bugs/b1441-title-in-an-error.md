# B1441: an error held another entry's title

**Found by** a model tester, on real processes.

**How it showed.** A refused correction's error quoted the newest version's title, against R15.

**Cause.** Three errors used titles to say which entry they meant. Two entries with one title could not even be told apart by that.

**Fix.** They give labels. The choices for a shared number also say what each corrects, and a preview shows the title.

**Tests.** `feeds::repeats::entries_that_differ_only_…`, and the page's `a_stale_correction_is_refused_…`.
