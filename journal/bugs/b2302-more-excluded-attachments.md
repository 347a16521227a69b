# B2302: `--exclude` still lets out some attachments (open)

**Found by** a model tester of the fix for B2240, on real processes.

**How it showed.** With single backslashes in the name, a raw Latin-1 name, CR line ends, uuencode or UTF-16, in a locked or PPMd zip, and in a zip that a misnamed mailbox holds.

**Cause, by reading.** `in_headers` takes backslashes for escapes, and knows only MIME in ASCII lines. `try_attachments` asks whether the file was opened, and not whether that zip was.

**Fix.** None has been tried.

**Test.** `secrets::known_bug_b2302_…`.
