# B1727, B1734: letters that are drawn twice hid their words

**Found by** a model tester, on real processes.

**How it showed.** False bold was indexed as `OOrrlloovv`, and a shadowed line with Hebrew lost every word.

**Cause.** Nothing dropped a copy, and a line of mixed directions is sorted by place, which interleaves the copies.

**Fix.** A letter is dropped if the same one lies within 0.15 of the font's size, and half its own width.

**Tests.** `quotations::b1734_…`.
