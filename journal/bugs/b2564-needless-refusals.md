# B2564: a bare `--exclude` stopped at an office file's parts, and at a quoted header

**Found by** a tester of B2302's fix, a model, with hand-made files. That fix caused it.

**How it showed.** `*.jpeg` was refused beside an .odt with `media/image1.jpeg`, and `*.dat` beside a .docx with `[trash]/0000.dat`. Any pattern was refused beside a text with an indented header that names `a.zip`.

**Cause.** The list of an office file's folders lacked those two. Any indented or quoted header was taken for an encoded file's.

**Fix.** The list has both. It stays a closed list, since a file that somebody adds to an office file's zip must still be seen. A quoted header hides a file only if the text also tells of a transfer encoding. The name in it is tried either way.

No tester has seen this fix.

**Tests.** `b2564_…` in `crates/unpack/tests/wrapped.rs`. Both failed before.
