# B33: `second` ordered decisions by dates

**Found by** the operators tester, a model. After a change of stewards, or after one run with a date a year ahead, `second` skipped a revocation and offered to undo it.

**Cause.** It compared versions from different lists, which followed each steward's own clock. A newcomer dated its whole copy today.

**Fix.** A salt names one admission, so a revocation with that salt is later whatever the dates (`roster/ballots.rs`). Changes are ordered by versions, which now pass every version that the signer has seen.
A newcomer's copy keeps the versions of the originals. An expiring second address, which the tester had as a lead, can no longer outrank a revocation either.

**Cost.** One wrong date in the future now moves every steward's versions ahead, so they are no dates any more. `second` no longer prints one, and [K46](k46-month-of-silence.md) needed a calendar.
No steward follows a step of over 2^32, so one cannot use the versions up.

**Tests.** `stewards::decisions`: `a_new_steward_seconds_what_was_decided_before_it_came` and `one_wrong_date_hides_no_later_decision`. Each fails with its part taken out.

**Turned down.** A counter of admissions inside the salt would also order them, but versions already do.
