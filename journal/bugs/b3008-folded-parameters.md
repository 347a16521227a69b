# B3008: a mail's parameter lost its value at a fold

**Found by** a model tester, on real processes.

**How it showed.** With a fold after `filename=`, an attachment was listed as `attachment 1.txt`. After `boundary=` the mail was not split, and after `charset=` its text was garbled.

**Cause.** mail-parser 0.11 ends a parameter at any fold outside quotation marks. It also ends a value at a bracket, and decodes each section of RFC 2231 alone, which breaks a letter that lies in two. Version 1 needs a newer Rust.

**Fix.** `document/src/mail/parameters.rs` reads all parameters, for previews, saves, the index and the check for details. Unfolding before the library would have mended only the first fault. The library still reads the type. The names for `--exclude` come from another crate, which now also tries the unfolded header.

**Old paths.** The name that the library gave still means the same file. The library's reading also still decides what is a body, so no attachment's number moves.

**Second opinion.** Python's `email` (default policy) gives the same name for all 20 well-formed cases of the test, and for 4 of the 11 others. In the rest it cuts, garbles or loses the name, or prefers `filename` to `filename*`. We prefer the second, as RFC 6266 does for HTTP.

**Wrong guess.** The library seemed to drop the space of a fold inside quotation marks. A test showed that it does not, so a second try at the boundary was removed.

**Tests.** `crates/document/tests/parameters.rs`, and `b3008_…` in `crates/unpack/tests/wrapped.rs`.
