# B91: a newer network file was thrown away while the client ran

**Found by** the connectors tester, a model.

**How it showed.** A client that reached no guard advised a newer file. `open --network newer.toml` exited 0, and a revoked server stayed listed.

**Cause.** Beside a running client, a start compared only the network's id.

**Fix.** It hands the file to the client, which takes in its amendments and lists as it would a peer's, and saves them. Refusing was rejected, because scripts repeat a start with a file that is refreshed.

**Cost.** None. An unsigned change in the file, such as a founder's address, still needs a stop first.

**Test.** `homes::a_running_client_takes_in_a_newer_network_file`.
