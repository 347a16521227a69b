# B3700: a client that was started on `field` never answered a command

**Found by** the first run of `scripts/home_line.py`. `client start --lane field` gave up after 60 s. Holds worked, since their status names the client's own lane.

**Cause.** `Field` stood after six variants that serde skips. Serde counts skipped variants when it writes an index, but not when it reads one. So no command could decode the client's status.

**Fix.** It stands before them, and keeps its byte on the wire. One test reads every lane back, and one starts a real client on `field`.
