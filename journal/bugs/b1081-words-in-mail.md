# B1081, B1182, B1187, and the mail in B1191, B1084 and B920: words were missed or hidden

**Found by** model testers.

**How it showed.** Mail counted as fully indexed, but search missed raw senders and subjects, a letter in two encoded words, groups, flowed words, inline files' names, UTF-8 under a wrong label, and quoted-printable after an unquoted `From ` line. The page hid HTML behind a plain stub (also B1144).

**Cause.** Text came from what the library understood, and the rest was dropped. Showing and searching chose their parts apart, and a mail was whole unless a body had U+FFFD.

**Fix.** One reading serves both. Headers are decoded as they are written, and not rebuilt from parsed addresses. Every version of the body that differs is shown. So is text outside the parts or among the headers, which was lost too (B1221). All text passes `Mail::take` with its doubt, and a guessed charset is both searched and counted.
In a mailbox whose lines have dates, a sentence that starts with `From ` no longer ends its message. It still takes a number, so paths from 0.6 keep their meaning.

**Options.** Hiding HTML whose words are all in the plain part would hide "do pay" behind "do not pay". Only the same wording is left out.

**What failed.** Counting every message with an odd `From ` line and no id as partial flagged sound mail. Now only one with quoted-printable's escapes is.

**Tests.** `crates/document/tests/mail.rs`.
