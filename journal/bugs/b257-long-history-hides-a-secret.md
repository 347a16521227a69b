# B257: a pass was published inside an archive with a long history

**Found by** a tester of the client's fixes, a model: `xz -9` inside a compressed tar, or `zstd --long=31`.

**Cause.** A decompressor that would need too much memory fails, and every failure was taken for a mark that had come by chance.

**Fix.** That failure now means that the search gave up, so the source gets no key. Parts that lie deep may use 64 MiB, which covers `xz -9`.
Zstandard's mark has only four bytes, so its flags and first block must look right too. By calculation a random file of 32 GiB is then refused about once in a few thousand.

**Cost.** An archive whose history is over 128 MiB must be unpacked before it is published. A hostile file can make the search hold about 700 MiB.
7z and zip's LZMA are read with the shorter history, so a secret behind their first longer match is still missed (B20).

**Test.** `secrets::tests::a_part_that_needs_too_much_memory_is_not_called_free_of_secrets`. `damage_causes_no_panic` now accepts this refusal.

**Found later** by a tester of the fix, a model: a zip in PPMd and a `.lzma` file are not opened either, and a pipe reaches the limit of eight layers sooner than a file. They are listed under B20.
