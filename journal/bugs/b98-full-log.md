# B98: commands aborted when standard error was on a full disk

**Found by** the connectors tester, a model.

**How it showed.** `client start 2>/dev/full` aborted, with or without a client left online. `feed post` saved its entry, and aborted before printing the number.

**Cause.** The standard `eprintln!` panics when it cannot write.

**Fix.** The crates with commands import a macro of the same name that does not. Keeping the name means that no later line can use the wrong one.

**Cost.** None. A publish still refuses, before it spends, if it cannot list what it would skip.

**Test.** `homes::a_full_log_ends_no_command`.
