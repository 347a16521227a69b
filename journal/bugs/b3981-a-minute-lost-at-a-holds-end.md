# B3981: a publish that met a hold's end lost a minute

**Found by** `check_history.py holds --whole`, in which 100 KB took 124 s. The simulator gave 121 to 125 s, against 59 to 61 for a publish that begins on `reader`.

**Cause.** The hold's end cut off a whole upload. That is too long for any circuit of `reader`, so each new try was refused as "busy". The store went on trying for its 60 s of patience, and only then was the load shipped in parcels.

**Fix.** During a hold, a store is given up as soon as the lane is slow. It now takes 65 to 69 s, of which `reader` needs 49 for the bytes alone. Publishes that began 1.9 s or more before the end still take under 7 s.

**Test.** `visits::holds::b3981_…` allows 73 s.
