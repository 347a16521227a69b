# B1961: what the fixes for K7 and B843 left (open)

**Found by** a model tester of the fixes to links, on real processes.

**How it showed.** After one burst of loss, 14 of 48 steady `pocket` clients left a sound guard, and as many visitors dialled others.

**Cause.** By reading: on `pocket` the burst is over before acknowledgements are looked at, and the simulator's signal knows more than a real client can.

**Fix.** None has been tried.

**Tests.** None of its own.
