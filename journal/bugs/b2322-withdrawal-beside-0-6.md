# B2322: `change withdraw` fails beside stewards on 0.6 (open)

**Found by** a model tester of the fix for B1863, on real processes.

**How it showed.** The vote was withdrawn, but the command failed and said that two running stewards did not answer.

**Cause.** That fix counts a steward that lacks call 169 as unheard. It stays, since B1863 reported a false success.

No fix has been tried, and there is no test yet.
