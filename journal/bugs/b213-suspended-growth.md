# B213: a suspended `server resize` overwrote the store when it resumed

**Found by** the second operators tester, a model. The fill was suspended, the growth was done again, and the old job then wrote noise over 89 of 112 blocks and exited 0.

**Cause.** The fill runs beside the server, which has the store's lock. It read the file's length once, and wrote at offsets from there.

**Fix.** It appends, so the system puts each write after whatever the file has by then. It stops with an error once the length is not what it left.

**Cost.** A job that is suspended between that check and its write adds up to 1 MiB after the store's end, which the next `resize` cuts.

**Test.** End to end: `volunteer::a_suspended_growth_overwrites_nothing_when_it_resumes`.

**Turned down.** A second lock, with which a forgotten job would block every later growth.
