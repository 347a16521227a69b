# B258: saved tokens were published inside a 7z, a cpio archive or a piped zip

**Found by** a tester of the client's fixes, a model.

**Cause.** `saved-tokens` has no prefix. It was known by the checksum of its first record, at the start of a member. A solid 7z, a cpio archive and a zip that gives sizes after its members show the search no such start.
A steward's ledger and the bare `secret` of 0.4 were missed in the same way.

**Fix.** Every wallet has an account's record, and every ledger an RSA key's. The search looks at each offset for a few bytes that these always have, and then tests their checksum.
The home's own bare secret is sought at each offset by its first four bytes, and then by its hash.

**Turned down.** A new format with a prefix: it would not cover the copies that exist. Testing every short record: tables of small numbers would cost a hash for every four bytes.

**Cost.** The confined worker learns 32 of the secret's 256 bits. No format changes.

**Left.** Another home's bare secret needs its file's name, which these archives do not show either (B97).

**Tests.** `secrets::a_homes_files_are_refused_in_an_archive_that_shows_no_members_start` has the files that 0.4 wrote. `tokens_are_found_in_a_zip_that_gives_sizes_after_its_members` replaces the known bug's test, whose made-up wallet had no account.
