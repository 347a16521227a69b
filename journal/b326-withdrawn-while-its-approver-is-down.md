# B326: a change that was withdrawn while its approver was down can come into force

**Found by** the stewards' tester, a model. A steward approved a growth and was lost, and the volunteer withdrew it. The steward was restored, a new steward seconded it, and the growth took effect.

**Cause.** Only `server apply` tells a steward of a withdrawal, and nothing repeats it. The stewards that heard it refuse to second the change, but a new one has not.

**Open.** No code was tried. The server could repeat its last application to stewards that missed it. Until then, a volunteer can run `server apply` again once every steward is up.

**Test.** `stewards::withdrawals::known_bug_b326_a_change_stays_withdrawn_although_its_approver_was_down_then`.
