# B1750, B1751: a starved client shows when it is busy (open)

**Found by** a model tester.

**How it showed.** Beside 26 busy loops, a busy `newsroom` client sent 4.7% less than its idle twin, and beside 34 loops 33.7% less. A starved visitor's timing scored 0.80, and a starved tab's 0.79.

**Cause, by the tester.** The work thread uses up the process's share of the processor, and the link then skips ticks.

No fix has been tried, and there is no test.
