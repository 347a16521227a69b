# B2306: one interrupted post and a fork are enough for B2120 (open)

**Found by** a model tester of the fix for B1843, on real processes.

**How it showed.** A post was interrupted in one home, and confirmed as 2 from another. An outage gave a second entry that number, and the first home's repeat printed 3.

**Cause, and test,** are those of B2120: `must_move` takes any checkpoint for "never confirmed". No fix has been tried.

The tester also notes that B1241's refusal narrows FEED3, even after a plain restart.
