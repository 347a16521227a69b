# A PDF's text: one reading for the check and the viewer

**The problem.** A page printed by Chromium, with a `file:///…` footer and a mail address, was "checked in every part" with neither listed. The
check searched the bytes of each stream, and those are numbers of glyphs. The viewer had the opposite fault: it knew the characters, but gave Arabic
backwards, and did not notice when a glyph or a form entry was not drawn.

**What was chosen.** `pdf/src/text/` turns glyphs into placed words, and serves the check, the selectable layer and the search.

- The library's own list of objects would have replaced our PDF reader whole, but it shows only the last revision, and one value of a key that is
  written twice. So the walk from start to end stays, and the library parses each value. Plain Flate stays with `flate2`, because the library unpacks a bomb all at once.
- Text is read from every revision, from pages that no tree lists, and with every layer on. A stream that shows text and belongs to none of them is
  listed as unread, as are eight glyphs in a row that name no character.
- One worker checks a whole folder, and sends each detail as it finds it. A crash then costs the rest of one file. A process for each file was not built.
- No CJK font is shipped: one is larger than the rest of the program's fonts by far. The browser draws the missing characters over the picture, and the page still warns.

**Figures,** on 958 of pdf.js's public test files (none named for fuzzing, crashes or security).

| | 0.3 | Now |
|---|---|---|
| Details listed | 5,686 | 5,837 |
| Called checked, with a mail address or path that only the new check lists | 6 | |
| Called checked | 876 | 836 |

Seven files lost the name and copyright of a colour profile that is now taken for a common one. Nothing else was lost. Most of the files that are no
longer called checked have text whose font names no characters.

First pages were also compared with Poppler's. 87 now carry the warning. Of 847 that do not, 25 lack some of Poppler's ink. In pictures of those,
one lacks text (its page has no size); the rest differ in links' borders, fonts, patterns or masks, or are Poppler's own faults.

libFuzzer ran the check 696,000 times in 15 minutes, from the tests' samples and the smallest of those files. It found one panic: an addition that
overflows in `hayro-font`'s `read_encoding`. A release build does not check it, and the worker would contain it. A longer run may meet it again.

**Wrong guesses.**

- That only fonts which are not in the file lose glyphs. The comparison found damaged embedded fonts that draw blanks, so those warn too, at the price
  of about six needless warnings. It also found a page drawn blank because its encryption settings were spread over several objects.
- That the script with more letters sets a line's direction. "He said مرحبا بالعالم to us" came out backwards, so the ends of the line decide first.
- That evenly spaced characters are one word. A row of digits in a table is not.
