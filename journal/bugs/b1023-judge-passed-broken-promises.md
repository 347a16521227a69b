# B1023: the judge passed records that break a promise

**Found by** the history tester, a model, who doctored the judge's sound record in six ways. All six passed. A reviewer, also a model, found the excuse for links to any guard at fault (W6).

**Cause.** Each excuse was wider than its fault, and the load lacked the requests behind known bugs.

| | Before | Now |
|---|---|---|
| P3, FOLDERS | Any overlap with a wide outage excused all of a transfer | Time starts again after an outage that came before the deadline. A failure needs one in its last 60 s |
| P3 | Visitors had the steady lane's time | They have the timetable's, if a visit was due or seen |
| P4 | Only the last loss was timed | Every loss and wipe is |
| P6 | The top and bottom fifth of seconds were dropped | The plain mean is compared too |
| P6 | Seconds with a silent link were dropped, and then the client | Only if that link's guard is hindered. A client that cannot be compared in a long calm is a breach |
| P6 | Any links to any guard at fault | One in 6 s, to a frozen one. The soonest real redial came within 18 s |
| P6, R23 | A fault unsettled the 60 s before it | 5 s |
| P1 | Disks were read after each raid: a median of 25 s after a key | After each key: 2 s, and 23 s at worst on full cores |
| P7 | A restart hid a server that had ended | It is looked for before each fault |
| R18 | Only a title's last try counted | All do, and corrections are checked |
| R24 | Any server down excused a lost token, up to 1% | Half of a token's witnesses must be able to be down, and the run's total follows that chance |

Six raids now last 80 s, three of them with every steward at fault. Disks differ fourfold, reporters correct, copy and repeat, and visitors fetch files that are large for their steady lane.

**Wrong guesses.** The plain mean alone raised two alarms of 20% in the first real run. Both were the faster opening of both links at a change of guard, which the trimmed mean had hidden. It now leaves out those seconds, if a fault explains the change.
The page said that a thief may spend again after servers were merely away (W23). The code never excused that, so only the page changed.

**B1442, found on the way.** R23 reported a `pocket` start with no visit, while its link ran at 20 kB/s for six minutes. The judge knew such a visit only by its opening, at over 40 kB/s, and the first look came 21 s late. It now also takes 15 s in a row above 15 kB/s. That may be the unexplained miss of the check of 0.6, whose record was not looked at.

**What it found.** B1020 six times in one run before its fix, and never after. B890. B1440: after each post with copies, a feed pays again for room that it has had. B1441: a refused correction's error holds a title. B1443: after the fix that keeps a visitor to its guard, it stayed with a slowed one until its fetch failed. That took a raid of over 60 s.

**Left.** Raids are random, so they seldom take one visitor's three middles (B1021). A `pocket` visit is held to 600 s, not to its own 400.

**Tests.** `scripts/history/test_judge.py` has the doctored records, and `check_history.py plant` four more errors for real ones.
