# B3009: the site said "Nothing new" since a visit that it did not remember

**Found by** a model tester of the site.

**Cause.** A story is new if it was posted after its feed was followed, and a tab follows anew at each load. The same went for the local page and `stories --new` with no kept follows, and the page said it while offline, locked or missing entries too.

**Fix.** The list says what it counts as new. "Nothing new" needs kept follows, a connection and whole feeds.

**Left.** A browser still keeps no follows.

**Tests.** `it_does_not_say_that_nothing_is_new_since_an_earlier_visit`, and the end of `a_story_that_was_never_on_the_screen_is_new_after_a_restart`.
