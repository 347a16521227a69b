# B2071: the desks' planted bugs rested on luck

**Found by** CI. `feeds::desks::a_planted_bug_breaks_each_rule` failed at `Closing`, though the checker had not changed.

**Cause.** It planted its bugs in the records of four random runs. Only a third of runs close the feed, so one random stream in five has no closing at all.
The plant also took out the closing's last entry, which may be a post that was not yet confirmed, and so breaks no rule.

**Fix.** It uses one run of fixed steps, with an event for every rule, and takes out the last confirmed entry. It now also checks that each event passes without its plant.

**Test.** The same one. It passes on all 21 seeds tried, in 2 s.
