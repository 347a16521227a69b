# B2220: `steward status` passed as soon as the small disks were enlarged

**Found by** a model tester, who followed status's own advice after an upgrade from 0.6. It passed within 10 s, and killing the three large holders then lost 5 of 14 files.

**Cause, fix and tests** are those of [B2200](b2200-all-clear-after-growth.md).
