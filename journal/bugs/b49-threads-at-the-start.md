# B49: a server aborted when short of descriptors or threads

**Found by** the links tester, a model, with a limit of 256 descriptors, and with the server's user at its limit of processes.

**Cause.** Paced threads were started at their first link, with `expect`. Blocking threads ended after 5 s idle, and tokio panics if it has none and cannot start one.
Its source shows that it only queues the job if it has any.

**Fix.** A server or steward starts its paced threads and one blocking thread as it begins to listen, and fails there in words. Blocking threads never end.
Running a link on the work pool when no paced thread can be had was rejected: its timing would follow the work (R7).

**Cost.** An idle server keeps up to eight blocking threads, and a steward has a paced thread that it never uses.

**Tests.** The two in `crates/runtime/src/machine.rs`. They check that no thread is needed later, since root is exempt from the limit on processes. Both of the tester's scripts passed 3 of 3.
