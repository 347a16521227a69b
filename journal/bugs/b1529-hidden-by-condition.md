# B1529: text hidden by a condition shows as ordinary

**Found by** a model tester, before 0.7.

**How it showed.** An odt's hidden paragraph and conditionally hidden section had no mark.

**Cause.** Only styles, and sections that are always hidden, were read.

**Fix.** `is-hidden` counts on any element. Hidden slides in odp and hidden shapes in pptx are marked too.

**Test.** `text_is_marked_however_it_was_moved_struck_or_hidden` in `document/tests/saved/`.
