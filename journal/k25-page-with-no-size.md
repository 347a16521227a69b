# K25: a PDF page lacked ink, with no warning

**Found by** the developers, models, in a [comparison with Poppler](pdf-text.md): 25 of 847 first pages.

**Cause.** The one page that lacked text has no size, so the renderer guesses one. The others differ in links' borders, fonts, patterns or masks, of which the renderer reports nothing.

**Fix.** A page with no size is called incomplete. The comparison was not run again.

**Not fixed.** The others. Warning of every link's border would put the warning on most papers, where it would mean nothing.

**Tests.** `a_page_with_no_size_is_not_passed_off_as_whole`, and `known_bug_k25_…`, which is expected to fail.
