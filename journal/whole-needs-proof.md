# A file is fully indexed only with proof

**Problem.** A file was whole unless someone had thought of a sign that it was not. Three rounds of patches each ended with a new silent miss.

| Option | Outcome |
|---|---|
| More signs around the libraries | They pass over what they do not know, and do not say which parts they read |
| `office_oxide`'s tree of a document | It is only offered through a call that starts a thread, which the confined worker cannot. Its Markdown drops footnotes' marks |
| Count every file with a comment, header or format | Most ordinary files would count |
| **Walk the XML with `quick-xml`, keep all text by default, and track the parts** | Chosen. About 3,600 lines more, and calamine is gone |

Every reader returns a `Coverage`. For a zip, only `Package` can work it out. Binary formats have a list of known streams, and their records are read beside the library.
That proof is weaker: an unknown record in a known stream is passed over. A PDF that names the wrong character for a glyph cannot be noticed either.

## Comparison

831 test files of calamine, Apache POI, pdfplumber and py-pdf, and 250 of them as LibreOffice 7.4 saved them again. The other tools were LibreOffice (text, CSV or PDF) and pdftotext.
Many of the files are damaged or odd on purpose. A file *differs* if it counts as whole, and the other tool has a word that the index lacks.

| Kind | Files | Partial in 0.6 | Partial now | Differed in 0.6 | Differ now |
|---|---|---|---|---|---|
| doc | 148 | 15 (10%) | 28 (19%) | 20 | 7 |
| docx | 157 | 26 (17%) | 29 (18%) | 15 | 10 |
| odp | 33 | 0 (0%) | 8 (24%) | 11 | 6 |
| ods | 71 | 5 (7%) | 3 (4%) | 16 | 2 |
| odt | 103 | 13 (13%) | 10 (10%) | 6 | 2 |
| pdf | 103 | 16 (16%) | 27 (26%) | 15 | 10 |
| ppt | 33 | 6 (18%) | 16 (48%) | 12 | 3 |
| pptx | 33 | 8 (24%) | 7 (21%) | 8 | 6 |
| xls | 142 | 14 (10%) | 33 (23%) | 32 | 17 |
| xlsb | 55 | 18 (33%) | 17 (31%) | 8 | 2 |
| xlsm | 18 | 0 (0%) | 11 (61%) | 2 | 0 |
| xlsx | 185 | 11 (6%) | 21 (11%) | 36 | 13 |

A model looked at up to six words of each file that still differs, and traced some of the doubtful ones. What is left appears to be the other tool's own making: results and errors that LibreOffice works out again,
charts' axes, numbers of pages and of a few lists, today's date, the file's name, and words that it joins, wraps or reverses.
The comparison found six real faults in the first version: Word 95's guessed charset, Excel 4's formulas, rounding, Japanese eras, forms in `.doc`, and a date field in `.odt`.

## Costs

- More files count as partial, mostly for pictures, macros and embedded objects.
- Second readings add text: 77% for these PDFs, about 60% for Excel's sheets and 12% for `.docx`. Most of it repeats terms that the file has already.
- Indexing and showing a sheet of a million numbers took 18 s instead of 6 to 8 (one run, a test build on a busy machine). A Word table of 200,000 cells took 11 s instead of 12.

## Indexes from 0.6

| Option | Outcome |
|---|---|
| Version 2 | 0.6 would refuse every new index |
| **A mark in the padding before the root** | 0.6 wrote zeros there and never reads it |

Without the mark, `not_indexed` is an upper bound, so a program that takes 0 for proof is not misled. `not_indexed_at_least` has the old count.
