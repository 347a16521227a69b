# B5611: with no rush, one dead middle cost visitors their visit (fixed in part)

**Found by** a model tester, on real processes. [B5025's fix](b5025-a-rush-loses-its-visits.md) caused it.

**How it showed.** Two thirds of 27 servers were on plans with no savings yet, and one unmetered middle was killed. Of 16 visitors, 2 to 8 then fetched on the steady circuits, with no usher. Before that fix none did.

**Cause.** A visit's second and third middles are drawn by what savings can add, so both had no room. A client did not try its fallbacks once any path had lacked room.

**Fix.** It now tries them unless every path has lacked room.

**What lost.** Drawing the third usher and middle by steady rates (8774ed54) mends a dead usher too. But in the modelled rush 28% then lost their visit, not 22%, and 11 of 198,790 could not fetch 20 MB, where the mark is none.

**Left,** from reading. The fallbacks have the same ushers, so a dead first usher can still cost the visit where plans have no savings.

**Test.** It has none of its own. The tester's script passes three times of three.
