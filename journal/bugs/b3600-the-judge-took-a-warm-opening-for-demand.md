# B3600: the judge took a warm link's opening for demand

**Found by** the history's judge, which said twice that a `pocket` client broke P6: [once](../outside-check-0.8-second.md) with 629 B/s when busy, and 586 when idle.

**Trace.** `check_history.py raids --servers 90`, with eleven steady clients on `pocket` and no cuts or full disks, gave nine such breaches. The earlier records were not kept, so that they had this cause is inferred: one breach here was 629 against 587.
Some clients sent more when busy, and some when idle. Each link's bytes showed why.

A client goes back to a better guard once that has answered for 60 s. The link that it leaves becomes warm, and opens as any warm link does: 835 B/s for 25 s, in place of 20. That is more than the active link sends.
The judge knew that opening only on a new link, and left out only 3 s around a change of guard. So five windows of about fifty were doubled, on whichever side the minute's end fell. The timer does not follow demand, so **nothing leaked.**

It also missed a change that began in a client's last window, since it looked for changes only between windows.

**Fix.** The judge reads each handover from the single looks. If that had a cause, the link that was left may keep to the warm opening's exact beat for 25 s. Any other rate, a longer opening, and a change with no cause still count.

On that record, busy and idle now differ by at most 2.7%, where it said 13.1. Both of P6's plants are caught on all ten `pocket` clients that fetch, as before.

**Test.** `test_b3600_…` in `test_judge.py`.
