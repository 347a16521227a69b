# B5011: three kinds of trouble raised no alarm or no alert

**Found by** model testers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A guard that was cut off both ways was dropped, and `server status` passed | It went by the last roster that it had heard. Only holders tried their own line | A guard that nobody has called for a minute dials the stewards and eight servers. If none answers it raises `dial_alarm` | `firewalled_guards::b5011_a_guard_…` |
| "A guard's store of one slot" failed the status, and no rule fired | The command worked that alarm out, and not the server | It is the metric `store_alarm`, and the command reads that, as it does the others | `firewalled_guards::b5011_a_holder_…` |
| A server with an alarm that crashed each minute fired no alert | Each restart began the rules' waits anew, and a scrape can miss the gap | Servers and stewards give their start time. `KeepsRestarting` fires at four restarts in two hours, which is one in the longest critical wait | `scripts/packaged.py`, with a real Prometheus |

**The same mistake elsewhere.** A steward whose thread for metrics hung served its last good figures for ever. They now count for three minutes past their round, and then `ready` is 0. That has no test.

**Cost.** A volunteer who restarts a server four times gets the alert for two hours. Prometheus needs the new `alerts.yml`.
