# B5012: the package's unit gave up on a late disk, and could not use blocks under /home

**Found by** a model tester, under systemd 252.

**How it showed.** With the server's folder on a disk that was mounted three seconds late, the unit stayed dead. With `--blocks` under `/home` it failed every 10 s with "Permission denied", although `ReadWritePaths` named the folder.

**Cause.** A failed `AssertPathExists` starts no process, so `Restart=` never applies. `ProtectHome=yes` is not lifted by `ReadWritePaths`.

**Fix.** The assertion is gone: the program itself says that the folder is not set up, and is tried again. `ProtectHome` is `read-only`, and `/root` and `/run/user` stay hidden.

**Cost.** The units can read what any user may read under `/home`. One that is started before `init` fails every 10 s, and not once.

**Test.** `verify_units` in `scripts/packaged.py` bars those settings. No systemd runs there.
