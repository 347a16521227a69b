# B2302: `--exclude` still let out some attachments

**Found by** a model tester of the fix for B2240, on real processes.

**How it showed.** With single backslashes in the name, a raw Latin-1 name, CR line ends, uuencode or UTF-16, in a locked or PPMd zip, and in a zip that a misnamed mailbox holds.

**Cause.** Each header got one reading, in ASCII lines. A zip's members were known only where the index had opened it, and a member that could not be opened passed for one with nothing in it.

**Fix.** The walk by content (`unpack/src/inner.rs`) now gives zips' members at any depth, and every reading of each attachment's name. A name in an unknown charset is tried as under B2261. A locked member, an unknown method, an unnamed 7z, RAR or inner tar, `winmail.dat`, and an archive in an encoding that is not unpacked each stop a bare pattern.

**Rejected.** Looking for zips' headers in the raw bytes. Deflate stores a docx almost as it is, so its parts would pass for the outer zip's members.

**Cost.** Any locked zip stops a bare pattern. Of 90 real folders, mostly crates' sources, one is newly refused, for its AES zips, and one no longer is.

**Limit.** What a mail encrypts with PGP or S/MIME is not seen.

**Tests.** `excluding::b2302_…`, three of them.
