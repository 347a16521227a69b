# B2061: a visit's opening slows a fetch on a narrow line (open)

**Found by** `a_slow_line_finds_its_step…`, when the random stream moved. On 900 kbit/s, 300 KB took 11.7 s, where the steady lane alone needs 9.2 and the test allowed 10.2.
Of the seeds from 4 to 15, eight fail. Seven fail on c96b95fa, with up to 14 s, so the one seed had been lucky.

**Cause.** The visit steps down to `walk`, whose steady beat fits the 76 KB/s that are left. Its opening beat, with headlines, does not, and lasts 12 s.
In a trace, cells come every 115 ms and later every 150, not every 100. The line's monitor counts steady batches, and sees enough. The fetch's last reads wait in that queue for up to 3.6 s, while the steady circuits are idle.

**Not tried.** A smaller opening changes the protocol. Moving reads by the wall clock would let a guard see who is busy.

**Wrong guess.** The new rules for leaving a guard. Step and guard are right on every seed.

**Tests.** `known_bug_b2061_…` makes the old demand of all twelve seeds. The ordinary test runs the same seeds, and allows that one line 5 s more.
