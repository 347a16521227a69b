# B2660: base 64 was not opened behind quotes, or with no header

**Found by** the fixer of [B2563](b2563-pass-in-wrapped-encodings.md), a model, by reading the code.

**How it showed.** A file was not unpacked, and so not searched for a pass, if a reply quoted its base 64 with `>`, or if it was the `data` of a part from Gmail's API.

**Cause.** Base 64 was decoded only after a mark, and ended at the first `>`.

**Fix.** The search for secrets needs no mark. A run starts at 24 digits with letters of both cases, and goes on over quotes, tags and escapes (`unpack/src/runs.rs`). It is decoded from each of its first four digits, since other text may be joined to its start (`unannounced.rs`). Short readings share a part. A long run that shows a mark is streamed in that one reading. What a mark's own decoder has followed for 4 KiB is not decoded again.

**Rejected.** More marks, such as `data`: that was the fix of B2440 and B2563, and each left the next wrapping open.

**What the first fix missed.** The unpacker's tests passed, but real processes still published three kinds of file:

- A mail whose body has over 4 MiB. Nothing in such a body was unpacked, with or without a mark.
- A Word file with one line of base 64 in each paragraph. The paragraphs are now searched together too.
- A text in UTF-16. With a byte order mark, it is now a part in UTF-8.

**Cost.** Processor seconds of `publish --dry-run`, one run each on a busy machine. 0.7 is a release build and the fix a test build, so the rise is overstated.

| Source | 0.7 | Fixed |
|---|---|---|
| 30 MiB of noise | 0.19 | 0.24 |
| 20 MiB of Rust | 0.63 | 0.94 |
| A program of 62 MiB | 0.63 | 1.19 |
| A mail of 40 MiB | 1.39 | 2.35 |
| 27 MiB of ids in JSON | 1.80 | 3.83 |
| 40 MiB of bare base 64 | 2.74 | 5.16 |

A small file with a long word now goes to the confined worker too.

**B3180.** Unannounced base 64 was still missed in lines of under 24 digits, in a log, or in UTF-16 with no byte order mark. More kinds of gap would never cover every log. So lines in a row that each have a word of one length are now joined, whatever else they hold (`columns.rs`). UTF-16 is known by 16 ASCII characters in a row in its first 4 KiB. The tests are `b3180_…`.

In one run each on a busy machine, a release build before against a test build after, 30 MiB of noise went from 0.4 to 0.8 processor seconds. 400,000 lines of JSON with a random id of 32 digits each went from 24 to 27. Why that file was so slow already is not yet known.

**Left of B3180.** Lines with other lines between them, as where two programs share a log. Short lines with words after them. Whatever follows 16 MiB of such columns in one stream, or UTF-16 that starts later. `--exclude` still sees no names inside unannounced base 64.

**Tests.** `crates/unpack/tests/base64.rs`, and `b2660_…` in `wrapped.rs` and in the end-to-end `secrets.rs`.
