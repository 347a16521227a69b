# B1581: a finished move or shrink came back to life

**Found by** a model tester of the fix for B1322.

**How it showed.** After going back to the old size or address, `apply` asked for the other again.

**Cause.** Only an `apply` dropped a finished request, and the guide's steps have none.

**Fix.** The server's start drops it too.

**Tests.** `what_was_asked_for_ahead_stays_in_later_requests_until_it_is_withdrawn`.
Without the fix it fails, as the old request returns.
