# B2401: a burst of publishes beside monthly plans fails (open)

**Found by** a model tester, on real processes. Six reporters published 9 MB each, to four unlimited holders and sixteen on the smallest monthly plan. With no fault, most heard "too few servers gave receipts" after 100 to 190 s.
Four publishes in turn passed, and so did six at once with no plans. 0.6 passed its one run, with nearly every copy on the large four.

**Cause.** Not traced. The small holders took in 24 to 29 MB to store 2 to 8 MB, so a `Put` that is given up and sent again is a suspect.

**In 0.8** no fix was tried. That of [B2400](b2400-stripes-gather-on-quick-holders.md) refuses more such writes. With it, one run on overloaded cores gave one key in 12 tries, and that file outlasted its worst tenth.

**In part, in 0.9.** A courier remembers the stores that it has not finished, and a repeat sends only what holders lack. A repeat through another courier still sends all, and the tester's case has not been run again.

**Test.** `courier::slow_disks::b2401_…`, for that part.
