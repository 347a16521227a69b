# B2462: a sender's own `>From ` can lose its `>` (fixed in part)

**Found by** the model that fixed B2242, with mailboxes that formail and Python wrote.

**Cause.** They write a body's `From ` and `>From ` both as `>From `. Two messages give the same mailbox, so no reader can give both back.

**Not taken.** Refusing each `>From ` would refuse every ordinary message in which a line begins with "From", from nearly every program. The manual says that the `>` is removed.

**Test.** `mail::known_bug_b2462_…`.

## A second model reader's verdict

**No fix for every message, but one is left to try, so it stays a known issue.** A message with a DKIM signature carries a hash of its body (`bh=`), which needs no key and tells which reading is true. I have not tried it.
For the others, a refusal is possible, and was turned down for its cost. The manual says that a save fails "where the message could be another", and here it succeeds with other bytes.

## Fixed for signed mail

The readings of a body are hashed as its DKIM signature says, and the one that fits is saved (`mail/signature.rs`). With up to eight such lines each mix is tried, and otherwise all or none. That also settles `>>From `, which was refused. A `>From ` beside lines that are quoted with no space is now refused, since there it is likely the sender's.

`Content-Length` cannot tell. The mailbox's writer states it, for the bytes that it has written.

**Left.** Unsigned mail, and mail whose body a list has changed. The two readings are then the same bytes in the mailbox, so no reader can choose. A save could still warn, but it has no way yet to pass on anything except a refusal.

**Tests.** `mail::b2462_…`, with hashes from Python. No mail that a real provider signed was tried.
