# B21: a key was lost

**Found by** the page tester and the client tester, both models.

**How it showed.** A publish ended in a tab that nobody looked at. After a stop there was no key, and the file had to be paid for again. `publish >&-` exited 0 and gave the key to nobody.

**Cause.** The first poll of any tab deleted the checkpoint. And Rust opens `/dev/null` for a closed standard stream, so the write succeeded.

**Fix.** The page keeps the checkpoint until the key is copied, posted or cleared, or the checkpoint expires. If standard output is the null device, the key goes to standard error.
If that is one too, the command fails and keeps the checkpoint.

**Cost.** It widens K48. For up to 31 days, a home and the unchanged source together confirm a finished publish and give its key, if the key was only read, or scanned as a QR code. Clear or "Forget it" ends that.
A script that discards both outputs now sees exit 1.

**Tests.** `page::a_publish_whose_key_nobody_has_taken_is_not_paid_for_again_after_a_stop`, `publishing::a_key_that_would_be_discarded_goes_to_standard_error_or_is_given_again`,
and the browser case `a_stopped_publish_is_listed_and_is_not_paid_for_twice`. The first used to require that a poll deletes the checkpoint, which is this bug.
