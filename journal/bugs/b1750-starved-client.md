# B1750 to B1752: a starved client shows when it is busy (open)

**Found by** a model tester, with twins.

**How it showed.** Beside 34 busy loops on its core, a busy `newsroom` client sent a third less. A visit's timing scored 0.8 beside 30, and a tab's beside 4.

**Cause.** Work and beat share one process's part of the core, with equal weight. So work makes batches late, and then ticks are skipped. The tab is not traced.

**Fix.** None has been tried.

**Tests.** None yet. [The measurements](../twins-on-calm-and-starved-cores.md) also show that B833 and B711 do not happen on calm cores.
