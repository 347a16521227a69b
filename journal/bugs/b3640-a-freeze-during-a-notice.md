# B3640: a freeze during a step's notice costs a visit ten seconds

**Found by** `interruptions::b710_a_locked_screen_…`, once [a quicker launch](../a-launch-traced.md) had moved its fourth freeze by half a second. A fetch took 16.9 s, of a limit of 10.

A client that is frozen past a step's mark opens a new link, since what has piled up would take long on the lower step. This one was frozen for 3 s of the notice, and woke 0.9 s before the mark.
So it stepped in place, with the guard's queue still full of the larger cells. They took 9 s to drain. No note got through meanwhile, so the client gave up all its legs.

**The fix.** A client that finds that it was frozen for over a second, while a step is announced, takes that step at once and on a new link. The test is unchanged.
