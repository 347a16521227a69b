# B2243: a message was saved cut short

**Found by** a model tester, on real processes: 67 of 191 bytes, with exit 0. 0.6 has it too.

**Cause.** Some mailboxes state each body's length, and quote no `From `. We ignored that, and took the first line of a Git patch for a new message.

**Fix.** Such a line ends no message whose stated length is true. Lengths are often wrong, so one counts only if a message or the file's end comes there. Numbers in paths do not change.

What this left is B2305 and B2461.

**Test.** `mail::b2243_…`.
