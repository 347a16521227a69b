# B1280: a steward that was killed showed an older roster

**Found by** two seeds of the simulator's scenarios. For 0.6 the check was loosened instead.

**Cause.** The roster was used at once and saved up to two seconds later. A snapshot could also be shown before the journal had it.

**Fix.** News with rows or amendments is tried on a copy, saved, and then used (`Directory::save_first`). A steward's own snapshot is shown once the journal has it, and at once after a start. The scenarios judge S2 across restarts again.

**Cost.** Such news is checked twice, and waits for one write. With a full disk it is used unsaved, since a revocation must not wait. A server, which saved after ten seconds, does the same, and waits at most a second for its disk.
A client was first left on its timer, for fear that its files would show demand. But the stewards' decisions set the time of such a write, and no user does, so it now saves first too (W16). A tab does not.

**Tests.** `snapshots::a_steward_that_is_killed_as_it_shows_a_decision_starts_with_it` and `servers_and_clients_save_a_decision_before_they_use_it`.
