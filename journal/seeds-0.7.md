# Seeds and old reproductions on 0.7

**Seeds.** `seeds run`, over the start of the three ranges in which [0.6 failed 31 of 10,000](seeds-0.6.md). 2,546 ran on 5a290093 and 2,701 on e07f8901, which makes 5,159 different ones.
None broke P6 or failed a write, where 0.6's rate would give about 16. The four seeds that B921 names pass on 5a290093. Its other 27 were not kept, and about half of the ranges was not run. One seed failed: [B2700](bugs/b2700-erased-on-old-proofs.md).

The checker of P6 has changed since 0.6. Among other things it accepts a brief opening on a link that replaces another, on any lane (B2361), which a reviewer found slightly looser than the product needs.

**Reproductions.** Of the 182 scripts from earlier bug hunts, 175 passed on 5a290093, once each, on a crowded machine.

| Scripts | Why not |
|---|---|
| One courier (B462), and all eight guards down (K38) | They get the refusal that R2 and R9 demand |
| A sheet's values | It wants `1500.5` shown, and the sheet shows `1,500.50 EUR`. Both find the file |
| False totals | It speaks 0.6's control protocol. With that one byte changed, it passes on 76972a6e |
| Three older ones | They gave no verdict on 0.6 either |
