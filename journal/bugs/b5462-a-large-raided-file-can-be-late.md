# B5462: among six raids at once, a file of 2 MB can fail to come within a minute (open)

**Found by** `raider::b680_holders_that_say_busy_…`, on 8eb0504a and on one earlier build. On 8eb0504a it fails each time, for the `BusySpies` raid of 2 MB, and the other five files take 13 to 23 s.

**Cause.** Not traced. The only change to servers since the test had passed was B5381's first fix, whose further calls shift the simulator's random draws. So we take it for a fault that only some draws show. Whether 0.8 has it is not known.

**State.** B5460's fix removes most of those calls. That does not mend this bug, even where the test passes.

**To try.** Trace it on 8eb0504a. Then count how often it shows over many seeds, here and on 0.8.
