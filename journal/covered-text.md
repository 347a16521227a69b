# Finding covered text

**Problem.** A filing with black boxes over live text was "Checked in every part", and once it was published `search` printed the covered sentence ([B3003](bugs/b3003-covered-text.md)).

## Options for a PDF

| Option | Why not, or why |
|---|---|
| Compare rectangles with letters' boxes | Not built. The notes on x-ray's samples list what fools it: winding rules, clips, the order of drawing. It also misses strokes, pictures and scans |
| Ask whether the picture is one colour where the letter stands | Kept only for letters with no outline. It cannot see a hatched box, a label on a box, or a photo |
| Draw the page with and without its text | Not built. The renderer's device is private, and it takes two drawings |
| **Look for each letter's outline in the picture** | Chosen. One rule serves every kind of cover, and the renderer deals with clips, masks and blending |

Each glyph is sampled at 14 by 14 points, which its outline sorts into ink and ground. It is hidden if both are black or have one colour, or if something was painted over it and being ink correlates with colour below 0.3.
A first pass, which draws nothing, picks the letters that something may hide, so a page of plain text is never drawn.

Three things need more than the picture. An unapplied redaction and an annotation with no picture of its own go by their points. A letter that its cell clips is no finding. And where later pictures lie over most of a page's letters, they are taken for a scan over its recognised text.

## Trials

Findings were model-labelled, from crops that MuPDF drew. Files with no finding were not looked through, so a miss is known only where a set has labels.

| Set | Files | Hits | Misses | False alarms |
|---|---|---|---|---|
| x-ray's test files | 27 | Its 3 files with bad redactions, and 5 that it lets pass | 0 | 0 |
| doctor's | 28 | 2 of 2, which are also in x-ray's | 0 | 0 |
| pdfplumber's and py-pdf's samples | 107 | 1, with a printer's line in white | | 5: four turns of one page with a magnifying annotation, and two ideographs of a crooked scan |
| Five court pages, recognised by Tesseract and then given 58 black or 58 white boxes, with noise | 10 | 10 files. Each colour gave 54 distinct passages | At most 4 boxes in 58 | |
| Such pages with no boxes, or boxed before they were recognised | 18 | | | 1, of the letters `EMM` |
| Tesseract and OCRmyPDF in twelve languages | 30 | | | 0 |
| Chromium's paragraphs and tables | 50 | | | 0 |
| LibreOffice's templates, and our own office samples | 139 | | | 0 |

The five that x-ray lets pass do hide text: dates under boxes, the word "Privilege", a black label on a near-black picture, a code in white, and a misspelt name that was whited out. We report them, since only the reporter knows what is secret.

**Cost.** 100 scanned pages take 3.8 s of CPU in black and white at 300 dots an inch, and 5.7 s as JPEG, in a development build. That is about 1 s for each MB of the first kind, which was the check's whole allowance. So the check now has 10 s for each MB.
`publish --yes` used to skip the check, and now runs it.

## What failed

- **Tesseract reads a black box as letters.** Four of five correctly redacted pages raised the alarm, with `BBB` or `ee ee`. Such letters are stretched over the box, so a recognised letter that is wider than its font is high no longer counts. One page still raises it.
- **On a crooked scan, recognised words lie beside their ink.** One file gave 14 findings. On bare paper the letter's whole height must now be blank, which leaves one.

## Office files

Nothing is laid out. Each reader works out the colours of a piece of text and of its highlight, paragraph and cell, through named styles. Text with no colour of its own turns white on a dark paragraph or cell, as in most table headings, so there it counts only if its colour is given. In Excel it stays black.
White text with no ground is not reported: its ground may come from a table's style or a picture, which are not read.

## Boxes over an office file's text

| Option | Outcome |
|---|---|
| Lay the text out | Not built. It takes a word processor, and the fonts that the author had |
| Report every shape in front of text | Not built. Each arrow and logo would raise the warning, and people would learn to pass over it |
| **Report solid black or white boxes that text does not flow around** | Chosen. A box with words counts only if it is black and at most two lines high. On a slide it must lie on an earlier shape that has words, or on a picture |

A finding cannot quote what is covered, so it names the paragraph or cell that the box is tied to.
LibreOffice's 117 templates, and 273 copies of them as `.docx`, `.doc`, `.rtf`, `.pptx` and `.ppt`, gave 3 false alarms, all in letter templates. The one that was looked into is a white frame for the sender's address, not yet filled in. No file that Microsoft Office saved was tried.

## Text on no page

Three sources give lines: letters beyond the page's edge or in a line that a clip cuts off whole, the page with every layer on, and the pages of earlier revisions or of none. A line is reported if it has a word, or two in a row, that no page shows. Without that rule every signed file and every sheet that is split in two would raise the warning.

Of the 286 PDFs in Debian's manuals of R and LaTeX, 16 raise it, all as cropped. Those that were read are lines of code that run off the paper. That text is indeed in the file and not on the page, and the file cannot tell it from a crop that moved the page's edge, so it stays a finding. Of 118 other PDFs, 2 raise it: one has a removed page, and one a name in a second line of a frame.

## What the pages show

Testers then got seven more ways past the check (B5032). Each was a place where "not known to be hidden" passed for "shown".

| What changed | What it catches |
|---|---|
| The words that are seen to show are kept, and the index's other texts are compared with them | Bookmarks, comments, fields, titles, unused drawings, `ActualText`, and a cell's cut-off end |
| A Type 3 glyph is traced into an outline, from its paths or its bitmap | Any cover over such a font |
| Every glyph is paint too, and so are four thin lines or a clip with a hole | Typed squares, hatching |
| A letter inside an opaque box is hidden, whatever the picture has there, unless it is drawn again | Frames and labels on a scan |
| A letter with no outline under other opaque paint is unknown | The file is partly checked |
| Each picture of every revision must be drawn by a page, a pattern or a mask | A scan that a tool replaced and left in the file |
| Tiles of 5 points are compared between a picture and the page | A box or a crop over a scan with no recognised text |

### What failed

- **Warning of every word that no page shows.** 74 of 183 ordinary PDFs and 30 of 48 exported ones raised it, for titles such as "PowerPoint Presentation" and bookmarks such as "Slide 3". These are now a quieter kind, which `--yes` prints too, in 58 of those 231 files. They raise the warning in a file with a black bar or covered text.
- **Any contrast under a box.** A properly redacted filing raised it, at the edge of the pixels that were painted out. A tile must now change colour and back.

## Anything in front of an office file's text

The option that was turned down above, reporting every shape, had never been measured. It costs 11 of 230 files, since text flows around most pictures. Two things keep it so low. A slide's placeholders get their places from its layout and master. And a high picture that is tied to no words, or that only grazes a frame, makes the file partly checked.

## False alarms, before and after

The PDFs are a seeded draw from Debian's manuals, py-pdf's samples, and those of Microsoft's `workshop-library` and `MS-4004` course. The office files are from the last two, and LibreOffice's templates. `cargo run --example covered` gives the counts. Each warning is counted as false, though those that were looked at are of text or pixels that really do not show.

| Files | Warned of, before | After | In doubt, before | After |
|---|---|---|---|---|
| 183 PDFs | 35 | 44 | 0 | 0 |
| 230 office files | 0 | 11 | 0 | 34 |
| 48 of those, exported by LibreOffice | 12 | 16 | 0 | 0 |
| x-ray's 27 court filings, some badly redacted | 8 | 10 | 0 | 0 |

Most of the 35 are lines of code that run off the paper.

## Redactions by real programs

| Made with | Files | No warning, before | After |
|---|---|---|---|
| MuPDF, in 13 ways, on pages from LibreOffice, Chromium, Tesseract and a bare scan, some then rewritten by Ghostscript, cairo or qpdf | 76 | 26 | 0 |
| LibreOffice's Writer, Calc and Impress, in 11 ways and 11 formats | 135 | 95 | 12 |

Two of the 76 keep the name only in an unused stream, which is named as unread, and the warning is of their title. Of the 12, eight have white text and are partly checked, and one is a `.ppt` with white text (B5550). Three are RTF files whose shape lost its width or its wrapping in the export. Acrobat, Preview and Microsoft Office were not tried as redacting tools.
