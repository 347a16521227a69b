# B1321: a retirement from a read-only disk counted down 64 blocks every few minutes

**Found by** a tester, a model. Ten minutes after all 1,564 blocks had three other holders, 732 still "waited".

**Cause.** The store unlists a batch and then fails to write its table. The removal stopped at that error, until the next survey.

**Fix.** It goes on with the other batches.

**Test.** `retiring::a_disk_that_refuses_writes_does_not_slow_a_retirement`.
Without the fix it fails, with 458 blocks waiting.
