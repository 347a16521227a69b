# B1561, B1564: backup after lowering (open)

**Found by** a model tester, on real processes.

**How it shows.** A home's backup gets no tokens back if its pass has been stopped, or lowered while a steward was restored or replaced.

**Cause, from reading.** A steward that has only a copy of a slot votes for it only within the present allowance. A stopped pass's greeting has no marks.

No fix has been tried, and it has no test yet.
