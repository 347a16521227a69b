# B5220: holders overrated what repair could have on a plan

**Found by** a model tester, by reading, as a lead.

**Cause.** A holder told the stewards that repair had 70% of its steady rate, although links save their share until their purse is full. It also repeated for an hour what its savings had been worth. So `steward status` could pass where P4 would be missed.

**Fix.** It answers by the rule that sets repair's rate, and the part from savings is always fresh. That follows only losses, so it shows no reader.

**Cost.** None.

**Test.** `repair::plans::b5220_…`.
