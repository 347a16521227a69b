# B291: a guard's drain ended at its first disk error

**Found by** the third repair tester, a model, by reading.

**How it showed.** After one failed read or write the guard kept its blocks until a restart, and told holders for ever that it was draining. Holders keep third copies out of their reserve while they hear that.

**Cause.** Any error ended the drain, and nothing changed the answer to `IsDraining`.

**Fix.** A slot that cannot be read is passed over, and the other blocks go on. The drain does not end while there is such a slot. After an error the guard says that it is not draining, waits a grace period, reads those slots again and goes on.

**Cost.** None.

**Test.** `repair::upgrade::a_guard_goes_on_with_its_drain_when_its_disk_works_again`, which failed before.
