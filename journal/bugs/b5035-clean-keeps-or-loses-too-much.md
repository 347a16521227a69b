# B5035: clean copies kept a clock, a name or a depth map, and lost transparency and colours

**Found by** two model testers of 0.8, one of the command-line client and one from other programs' bug reports.

| How it showed | Cause | Fix |
|---|---|---|
| A copy began at second 1709287199 | The edit list was copied whole | A pause of over a day that all tracks share is taken out. The check reports any other such start, in fragments too, so that copy is refused |
| AAC with four channels kept `Lavc59.37.100` | `esds` was copied whole | The name is blanked, as in frames |
| A depth map stayed | Every `auxv` track was kept | Only transparency is |
| An animated AVIF turned opaque | `tref` and `auxi` were not listed | They are, for transparency |
| Another was called damaged | Its still picture shares only a part of a run | Runs that overlap are joined |
| Adobe RGB was lost | Only the orientation was taken from Exif | The mark is written anew too |

**Cost.** A fragmented recording that is timed by a clock must be converted first.

**Tests.** In `shelf-inspect`: `a_clock_in_a_films_times_is_reported_and_not_copied`, `a_copy_keeps_transparency_and_loses_the_name_in_a_layout_of_channels`, `a_track_that_is_never_played_is_reported_and_not_copied` and `a_jpeg_keeps_its_mark_of_adobe_rgb`.
