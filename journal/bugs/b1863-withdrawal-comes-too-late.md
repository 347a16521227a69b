# B1863: a withdrawal succeeds, and the change wins all the same (open)

**Found by** a model that was rerunning B1560's case on real processes. Of 15 withdrawals within a second of the last backing, 5 were refused, but 9 changes came into force.

**Cause.** A is free until its own pledge. C sees B's pledge before A's withdrawal, and finishes the change. A majority did back it together, but the command does not say that it came too late.

No fix has been tried. The command could wait until the others have its vote, and then say what became of the change.

**Test.** `handovers::known_bug_b1863_…`.
