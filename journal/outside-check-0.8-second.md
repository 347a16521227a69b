# The judge and an upgrade, after the carrier's changes

Both ran once, on a release build a few commits short of a4377e0a, which still had the short burst. The machine's load was up to 100 on 32 cores. One who had not written the changes ran them. No new list of promises was made, and the judge does not yet know holds, plans, films or cleaning.

**`check_history.py raids`:** 330 keys and 13,035 fetches, of which none failed or was wrong. Every promise was kept but one.

**P6 was broken once.** One `pocket` client sent 629 B/s when busy, and 586 when idle. [The first check](outside-check-0.8-first.md) flagged two clients in the same way. It was later traced to [the judge's windows](bugs/b3600-the-judge-took-a-warm-opening-for-demand.md).

**`upgrade.py --order random`, from 0.7:** its one complaint was the listed bandwidth of the guard that takes a plan, which the script did not yet expect. It now does, and was not run again.
