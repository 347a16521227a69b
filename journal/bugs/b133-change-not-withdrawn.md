# B133: a waiting change could not be withdrawn

**Found by** the roster tester, a model. A volunteer mistyped a capacity, and applied again with the present one. The mistake stayed in the queues, and was approved.

**Cause.** Since B40's fix a steward ignores an application for what is listed. It could not tell a plain `server apply` from one that names the value.

**Fix.** With `--capacity` or `--address`, the application is sent as a `Correction`, which replaces a waiting change in any case.

**Cost.** Call 94. A steward on 0.4 is sent the old call, which does the same there.

**Test.** End to end: `volunteers_apply_and_their_servers_change_in_place`.
