# B3601: a guard that a `pocket` client has left may go on sending (open)

**Found by** the run that traced [B3600](b3600-the-judge-took-a-warm-opening-for-demand.md). The judge said twice that a steady `pocket` client had been fast for 15 s too many (R23). No link was fast: two were active at once, and it takes each second's larger one.

In 4 of 14 changes of guard, the link that was left went warm on the client's side at once, and on the guard's only 6 to 19 s later. Three of those clients were idle, so it does not follow a fetch. It costs up to 80 KB, and that link builds no spares meanwhile.

**Cause, inferred.** A leg that drains puts one more cell in the link's queue. The frame that changes the mode waits behind it, and a warm link sends only 80 bytes in 5 s. A tenth of the servers were down each time. With none down, eight such changes in the simulator took under 2 s each.

**To try.** Keep the active beat until that frame has left, as the guard does for its own queue.
