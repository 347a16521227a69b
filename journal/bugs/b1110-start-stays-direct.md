# B1110: `client start --bridges` succeeded while the client stayed directly connected

**Found by** a model tester of links.

**How it showed.** Bridges were pasted into the page of a running client, and then given to `client start`. It said "ready", and the client kept its links to listed guards.

**Cause.** The command compared its flags with the home's files, which the page had changed under the running client.

**Fix.** The command sends a fingerprint of the proxy, login and bridges that it wants, and the client compares that with what it uses. A start or `open` with no flags is refused too, since it also looks like the next start.

**Turned down.** The fingerprint in `client status`: people paste that into reports, and it would let a reader test guesses at the password.

**Tests.** `a_start_fails_unless_the_running_client_uses_the_bridges_that_were_chosen`.
