# B2307: after the first fix for B2242, drafts still kept the mailbox's line

**Found by** a model tester of that fix, on real processes.

**Cause.** That fix dropped the line only if the message had a `From:` or a `Message-ID:`, and the line had a known form.

**Fix.** A save always drops it, or is refused. See B2242.

**Test.** `mailboxes::b2242_b2307_…`.
