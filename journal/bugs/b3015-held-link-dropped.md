# B3015: a tapped link was dropped in silence

**Found by** a model tester of the site.

**Cause.** A link waits up to a minute after a start. So as not to replace what the reader had opened meanwhile, it was forgotten. Typing in the box for keys, or a second link, dropped it too.

**Fix.** It keeps its wait. If the reader is elsewhere by then, a notice offers it until it is opened or turned down.

**Test.** `a_link_is_kept_for_a_reader_who_goes_on_to_something_else`.
