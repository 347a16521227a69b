# B1842: a correction missed its entry if 0.6 had stored that in two forms

**Found by** the model that fixed B1540, from reading.

**How it showed.** In the simulator, a follower listed a corrected entry as current.

**Cause.** Version 0.6 could store one correction with and without its target's mark. A reader kept whichever came first, and a full mark fitted only one of them.

**Fix.** Readers keep the mark from either, and an entry answers to both full marks.

**Tests.** `feeds::repeats::a_correction_finds_its_entry_whichever_…`.
