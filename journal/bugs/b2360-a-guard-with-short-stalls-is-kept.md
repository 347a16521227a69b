# B2360: a guard with very short stalls is kept (open)

**Found by** a model tester of the fix for B1960, on real processes.

**How it showed.** With its line down 0.5 s in every 1.5, a guard was kept five times of five. 3 MB took 18 to 20 s, against 5 to 8 with no fault, and 9 to 17 before the usher's cushion and that fix.

It is not traced, and has no test.
