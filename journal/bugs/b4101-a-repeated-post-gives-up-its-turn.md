# B4101: a post that is repeated at once can lose its turn, and pay twice for its pages (open)

**Found by** [the last outside check](../outside-check-0.8-last.md), on 24cbdc95. It broke R24 twice. Nothing was lost from the feed, and each post got one right number.

| A post with `--copies 2` | Price | Paid | Another machine's post to that feed |
|---|--:|--:|---|
| Entry 16 | 4 | 6 | Began 3.0 s later, and became entry 15 |
| Entry 28 | 3 | 5 | Began 0.7 s later, and became entry 27 |

Each paid for two more pages. No other paid post with copies was overtaken. The check kills a fifth of its posts within 10 s and repeats them, but does not record which.

**Reproduced with no server at fault,** among 30 real servers. Two `desk` homes post to one feed. The first has `--copies 2`, and its command is killed and run again at once.

| The first is killed after | The rival begins after | Races | Paid 4 or 5 for 3 |
|---|---|--:|--:|
| Never | 0 to 4 s | 29 | 0 |
| 1 to 3 s | 0 to 4 s | 30 | 0 |
| 3 to 10 s | 0 to 4 s | 56 | 3 |
| 4 to 10 s | 3 to 6 s | 42 | 11 |

Each time the rival got the lower number. The first two rows shared a network, which filled during their last four races.

**Cause,** by reading alone. The waste is [K62](k62-second-page.md)'s: a page names its number. But the turn need not have been lost, since seats keep it for 45 s.
The repeat has the same name in the line. Its new `Proposer` has no `since`, so it claims a place as of now. `Lines::join` replaces the old place and clears `has_turn`, and the rival that was waiting goes first.

**Lead.** Let a repeat that has a paid page claim with `since: 0`, as `keep_turn` does. The history check should also record which posts it killed.

**Tests.** None. K62's lets the rival finish before the repeat.
