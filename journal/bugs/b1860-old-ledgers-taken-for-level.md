# B1860: ledgers from 0.6 were taken to know what former stewards had issued

**Found by** a model tester, as a lead from reading.

**How it showed.** In the simulator: 0.6 had replaced A while C knew nothing of a draw. Upgraded with B down, C and D gave the allowance out again.

**Cause.** A ledger from before 0.7 was taken to have every slot from before the last change of stewards. Version 0.6 never made sure of that (B1062).

**Fix.** The assumption is deleted. Such a ledger catches up like any other.

**Cost.** On a network whose stewards have changed, the first catching up after the upgrade may need every present steward to answer.

**Tests.** `catching_up::ledgers_from_0_6_are_not_taken_…`.
