# B462: with one courier left, writes fail as "busy" (open)

**Found by** the eighth tester of feeds, a model, in 3 runs of 3. Two of 20 servers were down, and they were two of the three couriers. Posts and most publishes then failed as "busy", which breaks PUB9.

**Cause.** A publish takes its two randomizers on the word of two different couriers, so that no one courier can mark it (R2). That is by reading. No fix was tried, and it has no test.
