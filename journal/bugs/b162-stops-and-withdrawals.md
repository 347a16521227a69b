# B162 to B164: a stop that is undone, a withdrawal that is not, and a false reason

**Found by** a tester of the servers, a model, in two runs of two each. The causes are from reading. [B162](b162-signed-stops.md) and [B163](b163-withdrawn-change.md) have been fixed since.

- **B162.** Steward B stops a pass and goes offline. A stops it, is lost, and is restored from C. The pass publishes again. B noted its stop as lone, and C saw each stop but never both in one comparison (`mint/stops.rs`). 0.4 has it too.
- **B163.** A change that one steward has approved takes effect through `second`, although the volunteer withdrew it. 0.4 has it too. The withdrawal is also marked `IN FORCE`, since the queue compares with the majority's entry and not the steward's own.
- **B164.** `server retire` on a guard that is draining under a `repair_rate` says that no server takes its blocks, while they are being taken. Not traced.
