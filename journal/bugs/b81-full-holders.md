# B81: a full holder said that a feed does not exist

**Found by** the core tester, a model. Once the smaller holders' `notices` files were full, a sixth of a confirmed post's followers were told "not found", with no fault.

**Cause.** A holder dropped a notice that it had no room to write, and then answered lookups, news and checklists as if it knew everything.

**Fix.** It keeps such a notice in memory, as it already did when a write failed. Only the disk's room decides its votes. The largest file takes 23 MB, so 32 MiB of memory holds whatever the network lets in. After a restart it gets the rest back before it answers, by comparing with most holders, since three could all be as small as itself.

**The same mistake elsewhere.** The survey had a lead that wiped holders count each other as caught up. They did: four that reached only each other said that no feed exists. Now most of the admitted holders must have nothing, before a holder believes that there is nothing.

**Cost.** A small holder uses as much memory for notices as a large one. A holder with nothing to compare with answers "busy" about feeds while most admitted holders are down.

**Tests.** `feeds::holders`: `holders_whose_disks_are_full_still_know_every_feed`, `wiped_holders_that_reach_only_each_other_do_not_say_that_a_feed_is_unknown`.

**Rejected.** Refusing lookups at a full holder leaves its news and checklists wrong.
