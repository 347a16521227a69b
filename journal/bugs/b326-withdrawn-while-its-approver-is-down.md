# B326: a change that was withdrawn while its approver was down can come into force

**Found by** the stewards' tester, a model. A steward approved a growth and was lost, and the volunteer withdrew it. The steward was restored, a new steward seconded it, and the growth took effect.

**Cause.** Only `server apply` tells a steward of a withdrawal, and nothing repeats it. The stewards that heard it refuse to second the change, but a new one has not.

**Fix** (`steward/withdrawals.rs`). A steward that is told to approve a change which the volunteer never asked it for first asks the others, and refuses if one has heard it withdrawn.
`server apply` must reach a majority, so every majority that could approve has a steward that heard the withdrawal, or one that asks.

**Not chosen.** The approver could ask too, and take its vote back. But a withdrawal that a steward remembers may be older than a new application that it missed, and a liar could cancel any change.
For that reason the volunteer's own application to a steward also outranks the others' word.

**Cost.** Call 110. Such an order waits up to 2 s for a steward that hangs.

**Still open.** If every steward that heard the withdrawal is down, replaced or on 0.4, nobody can tell of it. Refusing then would stop all seconding while one steward is down.

**Tests.** In `stewards::withdrawals`: `a_new_steward_seconds_no_change_that_was_withdrawn_while_its_approver_was_down`, which failed before, and `known_bug_b326_…`.
