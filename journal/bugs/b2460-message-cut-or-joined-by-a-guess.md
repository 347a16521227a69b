# B2460: a guess at a `From ` line cut or joined a saved message

**Found by** the model that fixed B2242, by reading, and shown on real processes.

**How it showed.** With no length to go by, a message that held an unquoted patch was saved up to that line, with exit 0.

**Cause.** The splitter had to decide each line, and a save took its guess for a fact. So a lone address in a dated mailbox cut a message too, and a message with no headers was joined to the one before.

**Fix.** A start is sure if it has the form of the mailbox's first line and stands where every program would quote, or if a stated length ends there. Otherwise the messages on both sides are refused, and so are attachments that the doubt can touch.

**Cost.** Two mailboxes of different programs that were joined into one, or one with no empty lines between its messages, may give refusals.

**Limit.** An unquoted line that is just like the mailbox's own, after an empty line and with no true length around it, starts a message. That is what the format says.

**Test.** `mailboxes::b2460_…`.
