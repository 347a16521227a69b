# B1166, B921: a `pocket` visit clogs itself with handshakes

**Found by** the simulator (7 of 10,000 seeds), and traced by a model reviewer on seed 1100601549. Minutes after middles restarted, the guard hung up on an idle visit.

**Cause.** The visit's link gave every handshake 3 s. On `stroll` one reply takes longer to come down, so legs were closed and built again while their replies piled up at the guard.

**Fix.** `Legs::judge` takes the link's schedule and works the limit out itself, so neither kind of link has one of its own. A silent spare is now replaced after 8 s, or about 25 s on `stroll`.

**Wrong guess.** That a slow middle was taken for a dead usher.

**Test.** `visits::one_guard::b1166_…`. Its first version restarted every middle, and passed without the fix. With only the running middle or only the others, 8 of 8 runs fail without it, and none with it. On 0.6 with only this change and that for B1167, seeds 1100601549 and 1100600336 pass, and without them they fail.
