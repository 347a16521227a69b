# B139: a third steward's approval failed

**Found** with the storage tester's script for a growing network, in which every steward reads its queue and approves it, as 0.4's guide allows.

**Cause.** Since [stewards follow the majority](../stewards-follow-the-majority.md), the third steward's list granted the application by itself, and so its number was gone.

**Fix.** Such an application stays in the queue, marked `IN FORCE`, until that steward approves it or runs `second`. `status` does not count it. It is dropped as soon as the stewards decide otherwise, so approving an old queue brings no revoked server back.
A changed application still gets a new number.

**Cost.** `granted` in `records.json`, which is optional, and `is_in_force` in the queue's JSON.

**Tests.** `stewards::decisions::an_application_that_a_majority_granted_keeps_its_number_until_it_is_approved_or_overruled`, and end to end `volunteers_apply_and_their_servers_change_in_place`.

**Turned down.** Accepting any old number would hide a changed application, and a script that reads the queue would still find it empty.
