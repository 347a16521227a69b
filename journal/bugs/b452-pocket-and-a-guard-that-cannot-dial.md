# B452: on `pocket`, a guard that cannot dial out cost a fetch a minute (open)

**Found by** the simulator, on seed 1000711947. A guard could connect to nobody for 65 s. A client on `pocket` left it after 62 s, and its fetch of 16 KB took 60.8 s, which breaks P3. An earlier build failed that fetch as "busy".

**Cause.** Not traced. A guard is left only when five paths have failed ([K15](k38-guards-that-cannot-be-judged.md)), which is slow on that lane. No fix was tried.

**Test.** That seed now takes another course. `guard_changes::b452_…` sets the fault by hand, on eight seeds. A steady fetch takes 35 s and a visitor's about 10, so that fault alone does not break P3 today.
