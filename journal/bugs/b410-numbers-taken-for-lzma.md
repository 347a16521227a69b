# B410: plain numbers were taken for `.lzma`

**Found by** the eighth tester of the clients, a model. The integers 93, 40, 100, 0 and 16 MiB of zeros took 47 s to check, and were then refused. The fix of B97 had caused it.

**Cause.** The mark of `.lzma` matches small integers, and zeros decode as LZMA.

**Fix.** A `.lzma` file gets the guard that 7z's streams had: a stream with 12 zeros among its first 48 bytes is not opened.

**Test.** `small_numbers_and_zeros_are_not_unpacked_as_lzma`.
