# B5300: couriers with a wrong clock gave a confirmed post their date

**Found by** a model tester, on real processes, with three couriers of 30 servers nine hours behind. About one post in twenty was listed below all older ones, and never as new.

**Cause and fix.** Those of [B5301](b5301-a-wrong-clock-strands-a-closing.md). After a missed announcement, the client took the next courier's time unchecked. That courier kept the notice, and a past date spreads freely.

**Test.** `feeds::wrong_clocks::b5300_…`.
