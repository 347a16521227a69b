# B452: on `pocket`, a guard that cannot dial out cost a fetch a minute (open)

**Found by** the simulator, on seed 1000711947. A guard could connect to nobody for 65 s. A client on `pocket` left it after 62 s, and its fetch of 16 KB took 60.8 s, which breaks P3. An earlier build failed that fetch as "busy".

**Cause.** Not traced. A guard is left only when five paths have failed ([K15](k38-guards-that-cannot-be-judged.md)), which is slow on that lane. No fix was tried.

**Test.** `scenarios::known_bug_b452_…` runs that seed.
