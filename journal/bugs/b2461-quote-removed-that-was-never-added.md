# B2461: a save removed a `>` that the mailbox had not added

**Found by** the model that fixed B2243, which left it, and shown on real processes.

**Cause.** Every mailbox was read as mboxrd. Git and most programs that state lengths quote nothing, and others leave `>From ` as it is.

**Fix.** `>From ` is refused in a message that states a length, has a bare `From ` too, or comes from Git. `>>From ` is always refused. An attachment with no such line is still saved.

**Cost.** A true mboxrd's `>>From ` is refused as well.

**Test.** `mailboxes::b2461_…`.
