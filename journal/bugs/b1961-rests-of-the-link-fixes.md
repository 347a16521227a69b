# B1961 to B1963: what the fixes for K7, B843 and B452 left (open)

**Found by** a model tester of the fixes to links, on real processes.

**How it showed.** After one burst of loss, 14 of 48 steady `pocket` clients left a sound guard, and as many visitors dialled others. Behind guards with a stateful firewall, 5 of 8 `pocket` starts failed. A guard that turns everyone away passes `server status`.

**Cause.** By reading: on `pocket` the burst is over before acknowledgements are looked at, and the simulator's signal knows more than a real client can. Any old onward link stops the guard's probe, which also raises no alarm.

**Fix.** None has been tried.

**Tests.** None yet.
