# B5325: a mailbox that a zip holds uncompressed was called damaged

**Found by** the clients tester, a model: `fetch --only` of a message failed on a zip from `zip -0`.

**Cause.** The mailbox reads 8 MiB of the zip at a time, and `Unpacker` took what follows a stored member for more of it.

**Fix.** `Unpacker::unpack` takes no more than is left of its member.

**Cost.** None.

**Test.** `zips::b5325_…` in `shelf-zip`.
