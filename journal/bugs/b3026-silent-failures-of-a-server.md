# B3026: a dropped server raised no alarm, and SIGHUP stopped one for good

**Found by** a model tester, on real processes.

**Cause.** `server status` failed on "not listed" by a rule of its own, with no gauge behind it. And systemd takes death by SIGHUP for a clean stop, so `Restart=on-failure` did nothing.

**Fix.** `unlisted_alarm` is 1 while the roster does not list the server. A server, steward or bridge logs SIGHUP and exits with 1, which units that are already installed restart. Ignoring the signal would leave a server running after its terminal was closed. `nohup` still works.

**Left.** A server that can neither call nor be called does not learn that it was dropped. It raises `dial_alarm`.

**Tests.** `volunteer::a_server_that_is_not_listed_…` and `volunteer::a_hangup_is_logged_…`.
