# B2024: an upgrade with one steward down stopped all draws

**Found by** a model tester of the fixes, on real processes.

**Cause.** Since B1860, a ledger from 0.6 needed one of every majority back to the founders, however long ago they had served.

**Fix** (`mint/councils.rs`). Only stewards who can have issued for a period in use are needed. Amendments have no date, but the roster keeps all token keys. A former steward with none for those periods voted for nothing. And a steward's key from two periods earlier shows that all sets before its own had ended.

**Test.** `histories::an_upgrade_with_one_steward_down_stops_no_draw_long_after_a_change`. B1860's test passes unchanged. [B2141](b2141-upgrade-soon-after-a-change.md) remains.
