# B2542: what is left of a guard's hold on the roster (open)

**Found by** the model that fixed [B2260](b2260-a-guard-can-withhold-the-roster.md), by reading its own fix.

**Cause.** The question waits 40 to 120 s, and then for a tail. An answer must fit one tail, so an update of over 160 KiB is left out. A courier can also say falsely that there is nothing new, though each day draws others.

**Not tried.** Asking at once would tell a courier when the client was last online. Sending a table over several tails would link them.

**Test.** `visits::one_guard::known_bug_b2542_…`, with a visit of half a minute.
