# B2581: `steward status` passed while founders on 0.6 had every copy

**Found by** a tester of [B2422's fix](b2422-status-ignores-silent-holders.md), a model, on real processes.

**Cause.** That fix let off holders that do not know the question, to keep status passing during an upgrade. But nothing is known of their blocks either.

**Fix.** The exception is gone.

**Cost.** Status fails during an upgrade, until all but two of the holders, or a twentieth, run 0.7.

**Test.** `safety::tests::b2422_b2581_…`. An older assertion there demanded a pass with every holder on 0.6, and now has one.
