# B110: the fingerprint changed while a new steward was down

**Found by** the upgrade tester, a model, in `steward status`.

**Cause.** The fingerprint covers the unsigned roster that stands in for a new steward's list, so that a forged file cannot carry one. A steward's own state has such a roster, and `export` wrote it out.

**Fix.** `export` leaves it out, and `status` gives the fingerprint without it. That hides no forgery, since stewards and servers now take such a roster only from their own saved file.

**Cost.** `export` is refused while the roster needs the vote of a steward that has signed nothing yet.

**Test.** `roster::tests::succession::a_file_that_is_given_out_while_a_new_steward_is_awaited_keeps_the_fingerprint`. The tester's script shows it on real processes.
