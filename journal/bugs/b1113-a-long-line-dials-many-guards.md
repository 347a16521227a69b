# B1113: a long line shows a visitor to four to seven guards

**Found by** a model tester, at round trips of 600 ms and 1.2 s.

**Cause.** A dial had a fixed 1.5 s before others began. A link's first batches were held to a round trip of 150 ms as well.

**Fix.** A visitor's first dial has 7.5 s. Later head starts follow the lane and the quickest dial so far, and a link's deadlines follow its own round trip. Silence while the visit's link crowds the line dials nobody.

**Not taken.** Reports of a dial's progress: neither a browser nor Tor gives any.

**Cost.** If its first guard drops packets, a visitor starts 6 s later. One that refuses costs nothing.

**Test.** See `visits::one_guard::b1113_…`.
