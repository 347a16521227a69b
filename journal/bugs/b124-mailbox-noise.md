# B124: Exchange's routine headers crowded other text out of a large mailbox

**Found by** the viewer tester, a model, while trying to break the fixes.

**Cause.** The fix of B67 lists providers' headers, and a kind holds 1,000 values. The file was rightly called partly checked.

**Fix.** Exchange's ids and scores are listed as ids. A large enough mailbox still fills any list.

**Shown by** the tester's script only.
