# K24: an addition overflowed in the font library

**Found by** the developers, models, with libFuzzer.

**Cause.** `hayro-font` counts character codes up from a number in the file, which may be the largest that fits.

**What it did to users.** Nothing. A release build lets the sum wrap to a negative code, which the library ignores, as it does any code over 255. Only a build with overflow checks panicked, inside the worker.

**Fix.** The library has no newer release, so development builds now compile it as a release does, without those checks. Its code is unchanged.

**Test.** `a_font_with_a_huge_character_code_is_drawn_as_if_it_had_none` also shows that the wrapped codes change no glyph.
