# B1563: a stuck replacement stays stuck (open, and no fix is possible)

**Found by** a model tester, on real processes. On 0.6, A and B backed `replace C D`, and A and D were lost. Upgraded, B and C decided nothing.

**Why no fix.** B's signature is out. B and C see the same whether A and D are dead, or are cut off and have put the change in force. In the second case those two are the majority, and may have decided things. So going on (STEW11) would give up an amendment or split the chain (STEW5). Restoring A or D frees them. It is B1282 for any change that leaves the survivors a minority.

**Tests.** `releasing_the_signer_of_a_replacement_could_fork_the_chain` shows both histories; `handovers::known_bug_b1563_…`.
