# B2305: one wrong `Content-Length` spoiled other saves

**Found by** a model tester of the fix for B2243, on real processes.

**Cause.** One length was followed at a time, so an overlong one hid the true ones within its reach. A wrong one that landed just on a later start joined two messages.

**Fix.** Each start keeps its own stated end, and each is judged by itself. A length that passes over a line just like the mailbox's own is refused for saves. The same bytes are what a mailbox gives for one message that quotes another, so nothing can tell which is meant.

**Cost.** That honest message is refused too.

**Tests.** `mailboxes::b2305_…`, and `mail::b2305_…`, which was an expected failure.
