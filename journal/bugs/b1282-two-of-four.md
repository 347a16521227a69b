# B1282: two stewards cannot go on if the third is lost with a fourth that they agreed on (open)

**Found by** a model that was fixing B1061, of which it is the remainder.

**Cause.** A and B back `add D` while all three run, and B pledges itself. Within the next seconds A and D are both lost. B and C see the same whether A is dead, or is cut off and has put the change in force. In the second case they are two of four.

**Why no fix.** If B and C changed the stewards by themselves, they would fork the chain in the second case: `releasing_a_steward_that_has_signed_could_fork_the_chain`. If they only signed snapshots, A's amendment would later hand over a table without those rows.
Restoring A or D from a backup frees them, which `passes::handovers` checks.

**Test.** `handovers::known_bug_b1282_…`.
