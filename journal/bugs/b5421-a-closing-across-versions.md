# B5421: `feed close` blamed a dead client when the running one was 0.8

**Found by** a model tester who tried to break [B5301's fix](b5301-a-wrong-clock-strands-a-closing.md), on real processes. It was never released.

**Cause.** A closing gained a field, and crosses the control socket, whose version stayed 8.

**Fix.** The version is 9, so every command says to restart the client.

**Test.** None of its own. The tester's script shows it.
