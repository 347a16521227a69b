# B5512: founders sent blocks twice when an admission came in several rosters

**Found by** `first_moves::b2200_…`, once B2203's fix had shifted its random draws. Founders sent 560 blocks where it allows 552. Without that fix they sent 551, so it had passed by luck.

**Cause,** inferred from the fix. A large admission is decided in several tables. Founders offered each block to its first newcomer in an early one, which fetched it even once later ones had taken that place.

**Fix.** A holder forgets the moves in its queue when more holders join. Their sources offer again those that are still worth making.

| 12 servers grow to 60, seed 1 | Blocks that founders sent, for 480 | All are in place |
|---|---|---|
| Before | 560 | 350 s |
| Founders leave all further moves to newcomers (my first guess; not kept) | 564 | 340 s |
| **The fix** | 493 | 270 s |

**Cost.** Each admission or return during a growth holds moves up until their sources' next survey, which is half a grace period at most on a small disk.

**Test.** The same, unchanged.
