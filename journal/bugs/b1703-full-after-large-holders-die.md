# B1703: "full" after large holders die (open)

**Found by** a model tester, in one run.

**How it showed.** After three large holders of an uneven network died, a publish of 1,000 bytes heard "full". On 0.6 it got a key.

**Cause, not traced.** The loss lowers the ring's bound, so the other large disks' room probably no longer counts. No fix has been tried, and it has no test.
