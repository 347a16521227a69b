# K40: a guard limits bytes, but not packets (open)

**Found by** a model, which listed it among the known issues. If a provider limits packets, newcomers take them from admitted clients.

**Cause.** A guard cannot read that limit, so it admits by `bandwidth` alone.

**Tried,** in the simulator. While most of a guard's links had unacknowledged bytes, it turned the newest away. That happened once in the test's scene, and the admitted client still lost its lane.
By reading, the simulator reports a link as unacknowledged for what its client has sent, so it gives such a rule little to go on. It was not tried on real sockets.

**Why it went no further.** Clients decide how fast they acknowledge. Whoever held most of a guard's links could then evict everyone who came later. A lower `bandwidth` limits packets safely.

**Test.** `guard_changes::known_bug_k40_…`.
