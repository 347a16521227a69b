# B2020 to B2026: what the fixes to stewards and backups left (open)

**Found by** a model tester of the fixes, on real processes.

**How it showed.** A backup got no tokens when a steward had listed its keys after the draw (B2020), when a steward was restored before an absent one returned (B2022), or in its first period after a publish (B2023). Growing from one steward spoilt a lowered pass's tokens (B2021). An upgrade with one steward down stopped all draws (B2024). A withdrawal left a pledge when the third steward was lost (B2025). A token paid again through a keeper that had merely been off (B2026).

**Cause.** B2024 is the cost of the fix for B1860, which stays, since that bug doubled an allowance. The others are cases that the fixes for B1560, B1561, B1861 and B1284 do not reach.

**Fix.** None has been tried.

**Tests.** None yet.
