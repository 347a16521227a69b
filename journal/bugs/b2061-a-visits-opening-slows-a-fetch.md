# B2061: a visit's opening slows a fetch on a narrow line

**Found by** `a_slow_line_finds_its_step…`, when the random stream moved. On 900 kbit/s, 300 KB took 11.7 s, where the steady lane alone needs 9.2 and the test allowed 10.2.
Of the seeds from 4 to 15, eight fail. Seven fail on c96b95fa, with up to 14 s, so the one seed had been lucky.

**Cause.** The visit steps down to `walk`, whose steady beat fits the 76 KB/s that are left. Its opening beat, with headlines, does not, and lasts 12 s.
In a trace, cells come every 115 ms and later every 150, not every 100. The line's monitor counts steady batches, and sees enough. The fetch's last reads wait in that queue for up to 3.6 s, while the steady circuits are idle.

**Fix.** While `walk` opens, its guard adds 1,300 bytes to each batch, not 3,768. That fits the line which the step is for. Moving reads by the wall clock was not tried, since it would let a guard see who is busy.

**Cost.** A visit that begins on `walk` has a third of the extra room for its first headlines. Either end may be on 0.6, since frames carry their own lengths. A client then miscounts its guard's batches for 12 s, so its legs' timers run 28% slow or 38% fast.

**Wrong guess.** The new rules for leaving a guard. Step and guard are right on every seed.

**Test.** `a_slow_line_finds_its_step…` makes the old demand again, of all twelve seeds.
