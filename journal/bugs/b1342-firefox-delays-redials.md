# B1342: firefox delays redials (open)

**Found by** a model tester, on real processes.

**How it shows.** In Firefox, with one bridge, a tab can stay offline for a minute after a long outage.

**Cause, from reading.** Firefox delays WebSockets to an address that has failed, by up to 60 s, and our redials run that up.

**Tried.** A bare page dialled a closed port in Firefox. Nine failures took 0, 0.4, 0.6, 0.9, 1.3, 2.0, 3.2, 4.5 and 6.7 s, so each makes the next wait half as long again, and dialling less often only puts the minute off.

| The tenth dial | Waited | Why not |
|---|---|---|
| With a new query string | 10.3 s | No gain |
| With another path | 0.003 s | A bridge's web server passes on one exact path, and would log readers who ask for any other |

Waiting for `navigator.onLine` would not cover a bridge that is down or blocked. With three bridges the tester waited 28 s.

**Test.** The browser case `known_bug_b1342_…`.
