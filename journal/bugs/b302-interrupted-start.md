# B302: an interrupted `client start` left the client online

**Found by** a tester of the clients, a model, as a lead, and shown by the fourth. After Ctrl-C the command had failed, and the computer went on talking to the network.

**Cause.** The client was ended only when the wait for it failed, and a signal skipped that.

**Fix.** Until the client that it launched is ready, the command ends it on Ctrl-C or SIGTERM too. `open` does the same.

**Cost.** A script that ends a slow start with `timeout` now ends the client with it.

**Test.** `homes::an_interrupted_start_leaves_no_client_online`.
