# B2304: the fix for B2240 refused harmless folders

**Found by** a model tester of that fix, on real processes.

**Cause.** A mail that gave no text counted as locked, so Finder's `._a.eml` or a blank message stopped any bare pattern.

**Fix.** That rule is gone, so mail in a locked zip passes again (B2302). A text that quotes a zip's `Content-Disposition` is still refused, as it may be a saved mail with that zip in it.

**Check.** The tester's script. There is no test.
