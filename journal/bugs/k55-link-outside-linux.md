# K55: outside Linux, another user who reads the page's link first gets in

**Not fixed, and not tried.** Only Linux's table of sockets is read. Windows and macOS can name a socket's owner too, but neither could be run with two users, and a check that errs locks the owner out.
On macOS the link is already kept out of the process list.

**Test.** `known_bug_k55_a_stranger_is_refused_on_a_system_without_linuxs_tables`.

PAGE2 promises this check on Linux only, so it is now a limit in the page's reference, and not a known issue.
