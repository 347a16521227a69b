# B1085, B1086, B1220: a link or a folder ended the reader's client

**Found by** a model tester. B1220 was found by the audit that followed.

**How it showed, and why.**

- B1085: a link to `m.eml/Geb%FChr.txt`. The attachment's path was built from a lossy copy of the name, and the shorter given path was sliced by its length.
- B1086: **Find names** in a subfolder with false totals. `Folder::below` gave another folder's rows, whose shorter paths were sliced.
- B1220: a link with very many slashes. `Folder::reach` built a key for each start of the path, so 400 kB of link asked for 60 GB, by arithmetic.

**Fix.** Bytes that are not UTF-8 name no attachment, foreign rows are `FalseCount`, and paths have a limit. The rest of a path comes only from `below`, which compares.
Clippy now refuses indexing, slicing, unchecked arithmetic and `unwrap` in `zip`, `browse`, `reading`, the folder's list and walk, the index's reader and table, and the client's answers to `list` and `search`. The other places that it named were each guarded by a check elsewhere, and were rewritten anyway.
The index's bit codes share their files with the writer, and were read and fuzzed instead. Mail is parsed in a worker.

**Tests.** `crates/reading/tests/calls/forged.rs` makes the page's calls on forged lists, indexes, zips and links. `mail::an_attachment_is_saved_exactly_and_no_mail_or_link_ends_the_client` does so for mail.
