# B1526: a number vanishes after a format's words

**Found by** a model tester, before 0.7.

**How it showed.** 4711 under `"INV"General` showed as `INV`.

**Cause.** The library drops a final `General`. The check passed text with no digits, any power of ten, and all fractions.

**Fix.** `General` is spelled by us. `sheets/proof.rs` reads every other number back and compares it at the format's own scale. One that fails shows as stored, and its file is counted. 56 formats with 12 numbers each were compared with LibreOffice (dates with one), which found that the first fix took `ss:mm` for a month.

**Test.** `no_format_turns_a_number_into_another` in `document/tests/saved/`.
