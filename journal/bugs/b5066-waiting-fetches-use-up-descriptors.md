# B5066: with 1,024 open files allowed, fetches that should wait failed

**Found by** a model tester, on real processes. 224 of 600 failed, and the error blamed the folder.

**Cause.** The client took up 1,024 fetches whatever its limit. Each had a folder open beside its socket, and any number of others waited on sockets. Nothing was kept for links.

**Fix.** `daemon/places.rs` divides the process's limit. It keeps 192 descriptors for links, the page and the home, and 64 sockets for commands that do not fetch. A save counts as the six that it can need at most.
A fetch that finds no place is told so, closes its socket, and asks again each second. So any number can wait.

**Cost.** Under a hard limit of 2,304, fewer than 256 fetches run at once: 96 with 1,024. Those that ask again keep no order.

**Not covered.** Saves that the page begins are not counted, nor are the files of publishes beyond those 192.

**Test.** `homes::b5066_…`, in the end-to-end tests.
