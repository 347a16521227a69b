# B1580: dead servers lifted the bound on ring points

**Found by** a model tester. Six of nine large servers died, and repair ended. Killing the other three, a tenth of those that ran, destroyed 6 of 6 files.

**Cause.** The bound followed the admitted servers, and a silent one stays admitted for 30 days. Blocks lie on the present ones.

**Fix.** Once a tenth of the present servers would have every copy of over one block in 40, the bound is worked out again for them alone, to one in 80. The largest tenth that receipts and `steward status` look at is also that of the present.

**Turned down,** by reasoning. Always following the present servers would move blocks at everyday outages, and lift the bound when 30 servers become 29. One server's own view of who is silent never moves the bound, or rings would differ.

**Cost.** Just short of that threshold, the worst tenth destroys about 5 stripes in 10^9, by calculation. Crossing it, either way, moves blocks and changes the room.

**Left,** from reading. Large holders that have retired and still run count as present.

**Test.** `repair::uneven::b1580_once_most_large_holders_have_died_the_rest_cannot_destroy_a_file`.
Without the fix it fails, as a stripe loses over four columns.
