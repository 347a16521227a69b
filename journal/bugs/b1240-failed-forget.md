# B1240: after a failed `keep --forget`, nothing was saved any more

**Found by** a model tester, on real processes.

**How it showed.** `client stop` exited 0 with a follow unsaved.

**Cause.** The vault dropped its open files before the removal that could fail.

**Fix.** It drops them only once the file of follows is gone.

**Test.** `keeping::follows_are_still_saved_after_a_failure_to_forget_them`.
