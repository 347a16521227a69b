# B5034: `publish --yes` said nothing of a large part, or of coordinates in a recording

**Found by** two model testers of 0.8, of the command-line client and of the local page.

**How it showed.** A blacked cell past 48 MiB of a sheet went out without a word. So did the position that ffmpeg copies into an MP3's tag `location`. On the page, a PDF's position came with no advice.

**Causes.** A limit counted as "not fully examined" only if its part had no name. A field was judged by its name alone.

**Fix.** Any part that is too large or too deep gets its file named. A value in ISO 6709 is a position under any name, and so are two angles under the name of a place. The page says what to do with a PDF.

**Cost.** `--yes` names more files. It still does not read past the limit.

**Tests.** `a_part_that_is_past_a_limit_is_named_even_without_a_summary` in `shelf-summary`, `media::coordinates_are_a_position_under_any_name` in `shelf-inspect`, and the page's `a_photo_goes_out_without_its_position`.
