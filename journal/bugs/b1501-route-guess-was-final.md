# B1501: a working line "had no route"

**Found by** a model tester of the fix for B1115.

**How it showed.** With only a link-local address that does work, or rules that route only TCP, the start failed. 0.6 connected.

**Cause.** I took a guess for an answer.

**Fix.** The guess only orders the ways. The address itself is dialled when the others fail.

**Tests.** The tester's script, which needs a network namespace. None in the repository.
