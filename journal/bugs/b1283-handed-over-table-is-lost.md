# B1283: the table that a change hands over could be lost with one steward

**Found by** a model that was reading the code for other causes of B1061. It was not seen on real processes.

**Cause.** A signer's table could grow by a decision just after it had signed. If the other signer then made the amendment and was lost, nobody had the table that it named, and the new stewards waited for good.

**Fix.** A book keeps the last tables that it named, and looks among its snapshots too. Only the snapshots outlast a restart.

**Test.** `a_signer_whose_table_has_grown_since_still_has_the_one_to_hand_over`.
