# B1583: busy while large holders retire (open)

**Found by** a model tester, on real processes.

**How it shows.** While holders with most of the room have retired and still run, publishes can fail as "busy".

**Cause, from reading.** Retiring holders stay rightful ones, so many stripes have over 8 blocks with no rightful signer.

No fix has been tried, and it has no test yet.
