# B75: a browser's connection had closed before its suite began

**Found by** one run of `.ci/run` on an overloaded machine.

**Cause.** Selenium picks a free port for Firefox's WebSocket, lets it go, and passes its number on. Firefox binds it seconds later, and any other socket may have taken it by then.
Selenium swallows the refused connection, waits 30 s, and fails at the first command with "Connection is already closed". Taking that port by hand gave exactly this message.
The failed run's log was not kept, so this is the likeliest cause and not a proven one.

**A wrong guess** was that the browser had stalled. Freezing it for 35 s did fail a suite, but with "Timed out waiting for response". So that was a second fault: Selenium's own limits of 30 and 120 s lay under the suites' 150 s.

**Fix.** Firefox picks its own port. A driver's port stays bound, without listening, until the browser has gone. Selenium's limits are the suites' own patience, which is unchanged.

**Test.** `scripts/page.py check` now runs with every port that Selenium would pick taken, and freezes each browser for 32 s.
