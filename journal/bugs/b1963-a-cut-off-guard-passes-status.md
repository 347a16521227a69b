# B1963: a guard that turned everyone away passed `server status`

**Found by** a model tester of the fix for B452, on real processes.

**Cause.** The guard only wrote a line to its log.

**Fix.** It sets the gauge `guard_dial_alarm`, which `server status` shows as an alarm. A guard finds out only when a client asks it for a circuit.

**Test.** `firewalled_guards::b1962_b1963_…`.
