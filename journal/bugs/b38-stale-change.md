# B38: a revoked server's waiting change brought it back

**Found by** the operators tester, a model. "To admit all" admitted a revoked courier as a middle, with an empty operator.

**Cause.** The queue kept the change, which then looked like a new application.

**Fix.** A change carries no label, and is dropped once this steward has revoked the server or the server is out. A steward takes no change from a server that it has revoked, or approving the queue would
withdraw the revocation. A new application from a revoked server is marked `REVOKED BEFORE`.

**Cost.** A new refusal, which 0.4's `server apply` reports as no answer.

**Test.** `stewards::decisions::a_waiting_change_outlasts_a_plain_application_but_not_a_revocation`, which fails if the change is kept.
