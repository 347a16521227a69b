# B5400, B5403: a holder that ran ahead alone said for days that it owed copies

**Found by** a model tester, against [B5008's fix](b5008-outages-use-up-the-rounds.md). `steward status` failed on a healthy fleet.

**Causes.** A holder that restarts counts absent holders as a loss, which the others may not (B5400). One that was down during a loss took the others' lead, and then counted that loss again (B5403). Either gives only as far as keepers would take, but measured what it owed by its own lead.

**Fix.** It owes only as far as most others are ahead. Rounds that it has just taken from them count against the loss that it then sees.

**Left.** Such a holder is still out of step, so the next loss can bring no fresh copy of the blocks whose turn is its own.

**Test.** `raids::lifetime::b5400_…`, for the false debt. The double count has no test. `open_bugs::known_bug_b5400_…` shows what is left.
