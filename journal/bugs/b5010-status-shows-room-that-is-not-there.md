# B5010: `steward status` showed 45% free while every publish heard "full"

**Found by** a model tester, on real processes.

**How it showed.** The couriers' disks were four times the middles'. Not even 10 KB could be published, and neither the status nor a metric warned.

**Cause.** There were two rules for room. Couriers know that every block needs a place in each house, and the stewards added all disks up.

**Fix.** The status gets each holder's room as couriers do, and applies their rule, `Vacancy`. Free room is no more than that gives. At none the status fails and `PublishesRefused` fires. If one house has under half of the other's room, the advice names it.

**Left.** `steward queue` still goes by the plain sum when it weighs disks against guards. It does suggest the house with fewer points.

**Test.** `founding::years::b5010_…`.
