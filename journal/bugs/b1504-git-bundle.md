# B1504: a pass or key in a Git bundle was published

**Found by** a model tester of the fix for B415.

**How it showed.** A reader's `git clone` gave both.

**Cause.** I looked for a pack only at a stream's start.

**Fix.** Its mark is long enough to count anywhere.

**Tests.** `a_secret_is_found_in_an_object_of_git`.
