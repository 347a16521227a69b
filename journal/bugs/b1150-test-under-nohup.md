# B1150: a test failed under `nohup`

**Found by** a model tester.

**How it showed.** `an_interrupted_up_leaves_no_node_running` saw `testnet up` succeed, with 15 nodes running.

**Cause.** The program inherited an ignored SIGHUP, and rightly went on ignoring it.

**Fix.** The test starts it through `env --default-signal=HUP`.

**Tests.** The same test. Under `nohup` it failed before, and passes now.
