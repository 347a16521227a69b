# B34 and B105: a server that a bare majority admitted was never dropped

**Found by** the operators tester, a model: with one of its two admitting stewards down, a dead server stayed present and was not repaired. The upgrade tester, a model, found that a 0.3 server stayed present after the switch-over in the same way (B105).

**Cause.** Silence takes a majority's votes, and a steward with no entry for the server had none.

**Fix.** [Every steward takes over what a majority has decided](../stewards-follow-the-majority.md), and so watches every admitted server.

**Cost.** None in the format. The third steward must be upgraded. A 0.3 server that is admitted by hand is still present until the stewards have asked its version, which is long enough to be sent blocks.

**Tests.** `stewards::decisions::any_majority_drops_a_dead_server_whoever_admitted_it`, and the end of each of the model's histories. Both fail if stewards do not follow.

**Turned down.** Counting a missing entry as a silent vote would let one steward drop a live server, and 0.4's servers and clients would count otherwise than new ones.
