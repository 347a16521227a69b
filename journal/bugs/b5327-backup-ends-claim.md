# B5327: an app that copied its own home lost its claim

**Found by** the clients tester, a model: a second client started there, and the first one overwrote its confirmed follow.

**Cause.** A POSIX lock ends when its process closes any descriptor of the file.

**Fix.** A claim also holds a `flock` on `pid`, which belongs to one open file. It is on another file since the two kinds conflict on macOS and NFS. An open-file lock on `lock` itself would report the process id -1 to version 0.8's `client stop`.

**Cost.** Once the first lock is lost, no second client starts, but `client stop` and `client status` cannot name the app's process. A start there takes 2 s to fail.

**Test.** `sdk::b5327_…`.
