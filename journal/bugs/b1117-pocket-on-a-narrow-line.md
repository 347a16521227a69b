# B1117, B1114: `pocket` cannot open its links on a narrow line

**Found by** a model tester. On 64 kbit/s every fetch failed once the warm links opened, and steady starts failed on 96.

**Cause.** Each link opened with 104 kbit/s more, whatever its lane. That silenced the active link, which opened more links.

**Fix.** `pocket` has openings of its own. An active link adds 33 kbit/s for 3.75 s, and a warm one takes 6.4 for 25 s. Its dials have a head start of four ticks.

**Not taken.** Opening one link at a time: one alone was more than the line.

**Cost.** A warm link takes about 20 s over its spares. Between 0.6 and 0.7 the shorter opening counts, so it may take minutes, or until it becomes active. Guards still accept 0.6's rate.

**Test.** See `poor_lines::b1114_…` and `b1117_…`.
