# B1601, B1443: a visitor went back to a guard that stalls or crawls

**Found by** a model tester of the fix for B1116, and by the judge.

**How it showed.** Fetches that took 0.6 a few seconds failed, though every other guard worked.

**Cause.** One answered dial won a guard its place back. That takes alive for working, and lets a guard hold on to a visitor (R9).

**Fix.** A guard is dialled again only when something points to our own line: a start, a sleep, or several guards failing. So a new address changes the guard again, as in 0.6. A wake now also forgets when the client was last online, which the tester had read as the cause of a wake that dialled three guards (B1600, seen once, with no test).

Why a client on a crawling guard never left it is [B1880](b1880-a-crawling-guard-is-kept.md).

**Tests.** `b1601_a_guard_whose_link_stalls_is_left_although_it_answers_dials`.
