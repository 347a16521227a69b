# B1080, B1131, B1180, B1181 (also B1130, B1160): attachments were saved with other bytes

**Found by** four model testers, on the command and the site.

**How it showed.** With exit 0 or "Verified": a text in another charset, `250000` as `2500`, base 64 or uuencoding that was not undone, and a file that ended where one of its lines held the boundary. That was 13 of 131 public attachments.

**Cause.** A save took what `mail-parser` made of a part. That library is built to show mail: it converts text, takes an unknown encoding for none, recovers from damage with the raw body, and matches a boundary anywhere.

**Fix.** The library now parses only headers. `mail/parts.rs` splits at whole lines, and `mail/transfer.rs` gives the bytes together with any `Flaw`. They are private to `Attached`, whose `exact()` is the one way to a save and fails on any flaw. The charset travels beside the bytes, and is applied only for showing and searching.

**Options.** Patching `content_of` again would have left the library's offsets, which are wrong after a false boundary. The `quoted_printable` crate was not used, since a save must keep line ends as they are.

**Choices.** Spaces before a line end in quoted-printable stay, as in Python, although RFC 2045 has them dropped: they are more likely a lax encoder's than a relay's. A part that no boundary follows is cut, unless base 64's padding or uuencoding's `end` shows its end. A mail with no boundaries that is cut at a line's end cannot be told from a whole one.

**Names.** Indexes of 0.6 hold paths such as `attachment 2.png`, so the library's rule for what is an attachment is kept, and newly listed parts come last.

**Tests.** `crates/document/tests/mail.rs`, and `mail::an_attachment_is_saved_exactly_and_no_mail_or_link_ends_the_client`. [Public mail and zips](../public-mail-and-zips.md) has the comparison.
