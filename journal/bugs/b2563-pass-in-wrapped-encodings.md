# B2563: a pass went out in Gmail's JSON, a folded calendar, or quoted uuencoding

**Found by** a tester of B2440's fix, a model, on real processes. That fix did not cause it.

**How it showed.** `publish` ended with 0, with no flag.

**Cause.** The unpacker had no mark for the `raw` of Gmail's API. A calendar's fold could cut the mark `ENCODING=BASE64:`. Uuencoding was read only from bare lines.

**Fix.** `raw` is a mark, and either alphabet of base 64 follows it. The calendar's mark may be folded anywhere. Uuencoded lines lose the quotes that their `begin` line has, and JSON's escapes.

**Traps.** `<pre>begin` looks like a quote, and `>` also counts a line of 30 bytes, so the first line must have the quote too. A path such as `C:\new.txt` looks like JSON, so both readings are tried.

**Cost.** The folded mark slows the search for marks in random bytes from about 1.85 to 1.2 GB/s on one core (test build, busy machine, best of five, twice). The `raw` mark cost nothing that showed.

**Left.** [B2660](b2660-quoted-or-unmarked-base-64.md). No tester has seen this fix.

**Tests.** `b2563_…` in `crates/unpack/tests/wrapped.rs`. All three failed before.
