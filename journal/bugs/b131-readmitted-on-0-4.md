# B131: `second` offers a revocation that 0.4 had overruled

**Found by** the roster tester, a model. On 0.4 two stewards revoked a server, and another two admitted it again. After the upgrade, `second` offers the remaining revocation to both. It is **open**.

**Cause.** 0.4 kept the salt for the new admission, and since [B33's fix](b33-dates-ordered-decisions.md) a revocation outranks every entry with its salt.

**Why it stays.** The only sign of the readmission is an entry with a later version. A new steward's copy, a wrong date and a late approval leave the same sign. Trusting it is B33 again, which hid the revocation of a seized server.
That is worse, since `second` lists this revocation before it asks. The steward that still has it can withdraw it with `steward admit`.

**Test.** `known_bug_b131_a_revocation_is_not_offered_once_version_0_4_has_admitted_the_server_again`.

## Why no rule can tell

Take two histories on 0.4. In one, Bo and Cy revoke the server and Bo admits it again. In the other, Cy alone revokes it, and Bo then approves a change and another back, not having noticed.
0.4 writes a new entry with the old salt for either, and keeps nothing of the entry before. The lists are the same, and only in the second must `second` offer Cy's revocation.
