# B1284: a token pays again while all who keep it are away (open)

**Found by** a review of the promises that 0.6 had narrowed, by a model.

**Cause.** Only a group's 24 keepers know its spent tokens. If all are dropped at once, the next holders take the seats and know nothing. From 240 servers on, those 24 are within a tenth, though a random tenth next to never has them all.

**No fix was tried.** The new witnesses could refuse while the last keepers are silent. Version 0.5 did, and a group that had lost its keepers then stopped (K44), which spoils its good tokens instead. Every holder could keep every token, at over 80 times the room among 2,000 holders.

**Test.** `seats::known_bug_b1284_…`.
