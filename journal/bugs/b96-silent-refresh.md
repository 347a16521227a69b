# B96: a refresh that reached nobody looked like a success

**Found by** the connectors tester, a model.

**How it showed.** `client allowance --refresh` waited 150 s, printed the old figure and exited 0.

**Cause.** The result of the timeout was dropped.

**Fix.** The wallet's supply becomes `unreachable`, so the command and the page warn. The command exits 1.

**Cost.** A script that refreshes while most stewards are down now sees a failure.

**Test.** `absences::a_refresh_that_reaches_nobody_says_so`.
