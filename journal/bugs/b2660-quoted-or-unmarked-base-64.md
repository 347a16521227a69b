# B2660: base 64 is not opened behind quotes, or with no header

**Open, and not tried.** Found by the fixer of [B2563](b2563-pass-in-wrapped-encodings.md), a model, by reading the code. Only a test of the unpacker has shown it.

**How it shows.** A file is not unpacked, and so not searched for a pass, if a reply quotes its base 64 with `>`, or if it is the `data` of a part from Gmail's API.

**Cause.** Base 64 is decoded only after a mark, and ends at the first `>`. `data` was not made a mark, since much other JSON has it, and each part counts against the search's limit of work.

**Test.** `known_bug_b2660_…` in `crates/unpack/tests/wrapped.rs`.
