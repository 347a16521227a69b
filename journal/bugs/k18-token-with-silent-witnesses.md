# K18: a token whose witnesses are silent is lost (open)

**Found by** the history check: about one token in 1,600 under faults.
A tester, a model, lost 7 to 14 of 48 with round trips of 300 ms and a witness failing every three seconds, on a loaded machine. Some of those were only in doubt.

**Cause.** The client gives up a token that too few witnesses sign for, and erases it with the one that then paid.

**A token that was shown cannot be kept.** Two couriers have seen its key beside the stripe's name. A home that keeps the key therefore proves to either of them which file it published,
and a later stripe that the token pays for is linked to this one. Two spying couriers could bring that about at will, by calling the witnesses silent. Safety comes before half a megabyte.

**Not built.** The client could ask a courier which groups answer before it shows a token. That makes the loss rarer, but witnesses can still go between the question and the payment.
It costs every publish an errand, and tells a courier ten bits of tokens that later publishes will show.

**Test.** `setbacks::known_bug_k18_…`.
