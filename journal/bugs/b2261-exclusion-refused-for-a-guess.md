# B2261: a pattern that fits nothing can stop a publish (open)

**Found by** a model that reviewed changed tests: `secrets::b1730_…` had swapped its harmless `Олег.txt` for `Oleg.txt`.

**Cause.** A zip does not say which code page its names are in. Trying a list of them let files out (B1940), so any such name now stops a bare pattern with letters outside ASCII. The error gives the way on.

**Test.** `secrets::known_bug_b2261_…` has the old demand.
