# K32: nothing was repaired while over a quarter of the fleet was silent

**Found by** reading [the roster's rules](../roster.md), which chose it: a steward that misses so many may have a bad line itself, and people can tell a raid from a blackout.
But P4 does not wait for people.

**Fix.** A steward that over half of the servers have answered for 15 minutes trusts its line again, and the usual grace period follows. With 11 of 30 servers lost, repair ends after 1,206 s.
With half or more silent it still drops nobody: it may be on the small side of a split, and only one side may act.

**Cost.** A blackout of over a quarter that lasts 20 minutes now causes repair, which can fill the survivors' reserve. Nothing saved is evicted, and the surplus goes when the servers return.
An attacker gains nothing new, since silencing a quarter at a time already had them dropped.

**Test.** `repair::healing::a_loss_of_over_a_quarter_heals_within_the_deadline_and_one_of_half_drops_nobody`.
