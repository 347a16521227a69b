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
