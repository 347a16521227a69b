# B435: an interrupted `testnet up` left its nodes running

**Found by** the eighth tester of the clients, a model, after the fix for B259.

**Cause.** The network was taken down after an error, but an interruption drops the start with none.

**Fix.** A guard takes it down in both cases, unless some of its nodes ran before.

**Test.** `testnet::an_interrupted_up_leaves_no_node_running`.
