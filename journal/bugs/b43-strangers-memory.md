# B43: any stranger made a server hold 180 MiB a connection

**Found by** the links tester, a model. Four connections with made-up keys sent 30 MB of pings each, and a server went from 18 MiB to 743.

**Cause.** Pings and refusals carried no load. Their only limit was 32 MiB of replies for each connection, which left out the bookkeeping of each 9-byte reply
and the batch being written. Strangers got members' limits. A steward also kept any number of callers that had not yet said what they wanted.

**Fix.** A connection is not read while too many of its replies are unwritten: 1,024 for a member, 8 for a stranger. Strangers' load is counted in units of 4 KiB, so
they share 32 MiB, and a request over 2 KiB is skipped. Servers and stewards take connections through one function, `greet_all`.

| Option | Why not |
|---|---|
| Count the bookkeeping, and keep cutting off | 256 strangers still multiply any limit for one connection |
| End a stranger's connection at a large request | A new server or steward is a stranger until the roster arrives, and sends its lists. It must hear "unknown", as before |
| One call at a time | An application takes up to 5 s, and the caller's ping would go unanswered |

**Cost.** Strangers who ask a steward for whole lists and never read can make others hear "busy" for 15 s at a time. They could already use up its 2 MiB/s.

**Tests.** `strangers::*` (35.6 MB were taken before the fix), and `courier::calls::strangers_together_are_owed_only_so_many_bytes`. The tester's script passed 3 of 3, at 18 MiB.
