# B13: a guard that was made a holder had one slot, and nothing said so

**Found by** the operators tester, a model. A middle of 24 MiB had one slot, while `server status` and `server check` exited 0.

**Cause.** A guard gives its disk back. `check` compared the stewards' figure with the setting, and never with the store.

**Fix.** A holder with one slot has an alarm, which fails both commands and names `server resize`. `check` now shows every alarm of the server.
The store is not grown unasked: filling 270 GB takes many minutes, and the volunteer may have used the space since.

**Cost.** None.

**Test.** End to end: `volunteer::a_holder_with_a_guards_store_raises_an_alarm_until_it_is_resized`.
