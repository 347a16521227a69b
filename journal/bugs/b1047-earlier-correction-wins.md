# B1047: after a fork, an earlier correction replaced a later one

**Found by** a model tester, on real processes.

**How it showed.** The later one was shown as corrected, with the other's date.

**Cause.** The highest number was taken for the latest, and each edition was lowered to that of any entry with a higher number.

**Fix.** The latest edition stands, and each entry keeps its own.

**A wrong guess.** I first kept the lowering for feeds that show no fork. The model failed on 3 of 200 seeds: a follower can hold parts of two branches that share no number yet.

**Test.** `versions::of_two_branches_…`, and `feeds::desks`.
