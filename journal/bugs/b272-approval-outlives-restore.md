# B272: a restored steward kept its approval of a withdrawn change

**Found by** the fourth operators' tester, a model. A steward approved a growth and was restored, or upgraded from 0.4. The volunteer withdrew it, and a new steward then seconded it.

**Cause.** A steward takes back only the votes that its `records.json` shows to have been asked for, and those notes were gone.

**Fix.** With new records, a steward that has caught up notes each of its votes that is not in force as asked for.

**Cost.** It cannot tell its own proposals from before then, so the server can withdraw those too. `steward admit` makes them again.

**Test.** `stewards::withdrawals::so_does_one_that_was_restored_after_its_approval`.
