# K12: slow couriers alone could not publish

**Found by** the work in [throttled-writes.md](../throttled-writes.md).

**Cause.** A stripe's copies are 2.4 MB, and an errand has 8 s. A courier that could not be sure to send them in time refused every store, because each try would have begun again.

**Fix.** Such a courier now runs one store at a time, and sends `Confirm` before each `Put`, as a seal does. So each try sends only what is lacking, through whichever courier. Clients of 0.4 gain from it too.

**Cost.** A store that reaches a slow courier can take its 8 s, where it was refused at once. Clients still prefer the others. The tries must end within the client's 60 s, which a crowd can prevent.

**Test.** `throttled_writes::slow_couriers_alone_only_slow_a_publish`, at 8 Mbit/s and at the least that a server may offer, 1 Mbit/s.
