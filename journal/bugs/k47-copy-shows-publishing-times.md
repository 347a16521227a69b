# K47, W24: a copy of a home shows when its owner publishes (open, and no fix is possible)

**An attempt.** Witnesses stopped saying whether a token is spent. The known bug's test then learnt nothing. But a restored home counted 10 tokens where 6 were left (`homes::a_restored_home_spends_nothing_on_a_file_…`), so it could begin a publish that it cannot pay for, against R24. It was not landed.

**Why no fix.** A stolen copy and a restored backup are the same bytes. The backup's tokens must pay, in its period and the next (PASS5), and those that the owner has spent must not (PASS8). So the copy can always learn which are spent, by paying with them. The second period of W24 is the second period of PASS5.

**Test.** `setbacks::known_bug_k47_…`.

**Paying would be noticed, and asking is not.** So could the silent way alone be closed? A backup must refuse a publish that it cannot afford before it pays (PASS3). Whether it refuses tells it how many tokens are left, with none spent, and the same backup can be restored and tried again each hour.
Whoever limited or reported those tries would have to tie them to the pass, and so the pass to its tokens (PASS9), or else mark the tokens as asked about. Marks could warn the owner afterwards, but hide nothing. They were not built.

**Checked by another model: it holds.** It needs only that a backup's unspent tokens pay and its spent ones do not. A secret outside the home would separate the thief from the owner, but the thief of a whole backup has that too.
