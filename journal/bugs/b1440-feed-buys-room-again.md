# B1440: feed buys room again (open)

**Found by** a model tester, on real processes.

**How it shows.** After each post with `--copies`, the next plain post pays again for the feed's room. A post can also fail if another machine has just posted with copies.

**Cause, from reading.** Paid room is read from the size of the present notice, which a post with copies shrinks.

No fix has been tried, and it has no test yet.
