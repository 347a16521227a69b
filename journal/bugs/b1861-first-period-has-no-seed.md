# B1861: a backup from a home's first period lost what a raise drew

**Found by** a model tester, as a lead.

**How it showed.** The restored home had 4 of 20 tokens, and blamed another home.

**Cause.** Only the next period had a seed.

**Fix.** The present period gets one too, if nothing has been drawn for it. That also serves a backup made while the pass waited to be accepted, which was part of B65.

**Not chosen.** A new seed after each publish would cover a raise that follows one, but its absence would date the publish.

**Tests.** `catching_up::a_backup_from_a_homes_first_period_…`.
