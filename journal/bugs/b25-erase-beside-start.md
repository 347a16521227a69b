# B25: `client erase` beside a start left the pass

**Found by** the client tester, a model. Erasing unasked (K57) was known.

**How it showed.** In 26 of 150 rounds it said "Erased" and left files, the pass among them in 12. With no terminal it erased the allowance without `--yes`.

**Cause.** It did not take the turn that starts take.

**Fix.** It does. A start keeps its turn until its client has claimed the home, so the erase finds that client. A start that gets its turn after an erase makes nothing, unless it was given a network.
With neither a terminal nor `--yes`, `erase` refuses.

**Cost.** Scripts that erase must add `--yes`.

**Test.** `homes::erase_needs_consent_and_waits_for_a_start_that_is_writing`.
