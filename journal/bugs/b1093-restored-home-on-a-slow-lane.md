# B1093: a restored home got no tokens on `reader`

**Found by** the homes' tester, a model. A backup of a home that had drawn on `desk` got nothing in 700 s, and blamed the date.

**Cause.** It asked for its earlier slots whole, 128 tokens each, and a slow lane carries 16 in a circuit's life. The clock stayed in doubt for as long as the stewards' lists were old, even after the stewards had told the time.

**Fix.** A new batch is split as saved ones are. The time that a majority has told ends the doubt.

**Tests.** `catching_up::a_backup_gets_back_on_a_slow_lane_…`, on `reader` and `pocket`.
