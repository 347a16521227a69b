# B218: the stewards undid a finished move

**Found by** the second operators' tester, a model. The old machine booted with its copy of the folder. One short restart of the new one then listed the old address again, with a stale disk. 0.4 has it too.

**Cause.** A steward kept the old address as the alternate for 30 days, and an alternate is also what it moves to after one failed probe.

**Fix.** The old address only keeps the server admitted while a minority have moved it. So a steward now drops it if a majority back the new one. Those who keep it are always a minority.

**Cost.** Moving back takes a new approval. `steward admit` with a new address no longer falls back to the old one.

**Left over.** A move that 0.4 completed keeps its alternate for the 30 days, since a list cannot tell it from a move that is to come. `server status` passes on the abandoned copy, though `server check` fails.

**Test.** `stewards::decisions::a_copy_at_the_old_address_does_not_undo_a_move`.

## A move that 0.4 finished

It leaves an address and an alternate, with one version for both. So does an approved move that is still to come, and in both the server then stops answering at the first and answers at the second. Ignoring such alternates would drop a server that moves as approved (OPS8).
`known_bug_b218_a_copy_at_the_old_address_does_not_undo_a_move_that_version_0_4_finished` shows it.
