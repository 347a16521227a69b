# B3822: holders on 0.7 miss a wiped holder's report

**Found by** a second reader, a model, by reading.

**Cause.** Among over 100 servers, a wiped holder tells nobody else once every steward has taken its report. The stewards pass it on as `Reported`, which 0.7 does not know.
So while the stewards run 0.8 and holders still run 0.7, those holders refill nothing until a sweep or their scrub. It costs time, in which the blocks have a copy less.

**Fix.** The changelog says to upgrade one steward last. While one refuses the report, the wiped holder tells everyone itself. No mixed fleet was run.
