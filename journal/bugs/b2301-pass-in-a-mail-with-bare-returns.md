# B2301: the first fix for B2244 changed nothing in the real program

**Found by** a model tester of that fix, on real processes: a pass in a mail whose lines end in CR still got a key.

**Cause.** The unpacker had learned that two CRs end the headers, and its unit test passed. But the worker took such a mail for one long header, and never called it. The tester's script had not been rerun.

**Fix.** A mail that is all header is unpacked by its content.

**Test.** `secrets::b2244_b2300_…`, end to end.
