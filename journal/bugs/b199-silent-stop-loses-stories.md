# B199: `client stop` exited 0 although the stories were not kept

**Found by** the second tester of the clients, a model. The client ran under a service manager, on a full disk.

**Cause.** The stop looked for the failure in `client.log`, which has a client's last error only if `client start` began it. Even then it only warned.

**Fix.** The stop asks over the control socket, and the answer comes after the last save. If that failed, so does the command. A client that does not answer in 2 s gets the signal too.

**Turned down.** Logging the error: a full disk takes no log line either.

**Test.** End to end, `homes::a_stop_fails_if_the_follows_were_not_kept_whoever_started_the_client`.

**Second fix.** As the third home tester, a model, found, an older build answers before it saves, and a frozen one sees the signal before the request. The stop now reads the log's new words too, and a client whose save failed answers for a second more. The test freezes its client.
