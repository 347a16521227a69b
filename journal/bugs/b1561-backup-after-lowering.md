# B1561, B1564: a backup got nothing back once its pass was lowered or stopped

**Found by** a model tester, on real processes.

**How it showed.** A home drew while C was down. The pass was lowered and A restored, and the home's backup got 0 of 16 tokens (B1561). A stop did the same with no fault at all (B1564).

**Cause.** A backup has no votes, and a steward with only a copy of a slot voted for it only within the present allowance. A stopped pass was not told its slots.

**Fix.** A ledger's page says which slots are copies. A steward that sees a majority vote for a slot votes for it too. A stopped pass that has drawn is told its slots, with an allowance of zero.

**Not chosen.** Voting for every copy would let one steward issue tokens, by making slots up. For that reason a draw that only one ledger still has, as when A is restored before C has returned, comes back only within the allowance.

**Cost.** A stolen backup can make again what its home had drawn, also after a stop, as a stolen home can spend it. A 0.6 client shows such a pass with an allowance of zero, and not as stopped.

**Tests.** `catching_up::a_backup_gets_back_what_its_home_drew_before_its_pass_was_lowered_or_stopped`.
