# B3760: the headline benchmark could begin to count too late

**Found by** `the_headline_benchmark_counts_a_holders_calls`, which once saw no call about a block.

**Cause,** inferred. All three readers were ready at the same 0.794 s after the edition, which must have been the benchmark's first look. So the holders' first counts were read after the story had come. Why they were late is not known.

**A wrong guess:** that couriers' caches had served every reader. In ten runs with one reader, a holder was always asked.

**Fix.** A count that begins after the edition is dropped, and another story is posted, up to three times. The test is unchanged. No test forces a late count, so the second try has not been seen to run.
