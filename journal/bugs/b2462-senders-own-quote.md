# B2462: a sender's own `>From ` can lose its `>` (open)

**Found by** the model that fixed B2242, with mailboxes that formail and Python wrote.

**Cause.** They write a body's `From ` and `>From ` both as `>From `. Two messages give the same mailbox, so no reader can give both back.

**Not taken.** Refusing each `>From ` would refuse every ordinary message in which a line begins with "From", from nearly every program. The manual says that the `>` is removed.

**Test.** `mail::known_bug_b2462_…`.
