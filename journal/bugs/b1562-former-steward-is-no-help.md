# B1562: a former steward that was restarted was no help

**Found by** a model tester, on real processes.

**How it showed.** A was replaced while B was down, and switched off. Started again as the guide says, it did not let C and D sign tokens.

**Cause.** A ledger counted as whole only once it had been compared with the roster, which a steward with no seat never does.

**Fix.** That comparison can only change a ledger that is new or cut short. A former steward gives any other as whole.

**Tests.** `catching_up::a_former_steward_that_is_started_again_…`.
