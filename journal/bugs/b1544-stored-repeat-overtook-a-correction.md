# B1544: a stored repeat overtook a later correction

**Found by** a model tester, on real processes.

**How it showed.** With 0.6, entries 2 and 3 both corrected 1, and 2's command ran again as 4. Followers showed 2 and 4 as current.

**Cause.** An entry was as new as its last appearance. That was kept on purpose for B52, and a test asserted it.

**Fix.** An entry is as old as its first appearance. As in B1020, a stored repeat never undoes a later correction.

**Cost.** A reporter who went back to a text that way with 0.6 must correct the current version once more.

**Test.** `versions::a_stored_repeat_changes_nothing`.
