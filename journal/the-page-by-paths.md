# B518, B519, B520, B670: the page walks a publication by paths

**Problem.** The page held a folder's whole list, and named files by their place in it. That cannot serve a million files, a zip's members or a mail's attachments.

`browse` now turns a path into a file or folder for the page, the commands and the search. It touches no disk and no HTTP, so that a client in a browser can use it.
The page still names files by numbers, handed out as paths are shown, since a player's URL must hold no name.

| Question | Chosen | Turned down |
|---|---|---|
| The order of a list | Natural up to 2,000 rows, and by bytes beyond | Natural always: it needs the whole list first |
| An article's links and pictures | Up to 2,000 entries, the whole list is read. Beyond, nothing is looked up before a press | A look-up for each: the article would choose what its reader fetches |
| A link to one file | `KEY?path=(…)` | `KEY/path`: texts that 0.5 took would change their meaning, and a link that mail has cut would name the folder above |
| Back and Forward (B520) | A trail in the tab's memory, with only its depth in the history | Paths in `history.state`, which browsers write to the disk |
| A search of all of a PDF (B519) | A button that fetches the file | Fetching page by page: the same bytes, in many round trips |

The trail has at most 30 steps. Browsers keep 50, and a `history.go` past them does nothing.

**B518.** Mail and text are decoded by `document`, and articles use its reading of a declared charset.

**B670.** The PDF reader took each part of a read for a whole number of 32 KiB pieces. Once a large file began a piece of its own, it put bytes at wrong offsets, and the page was refused.
No release had this. Three tries at a test passed without the fix, since their PDFs were too small to be cut so. Pieces are now counted from the file's start.

**Measured** in Chromium, with 999,000 empty files in 1,000 folders, on loopback, with a debug build and a load near 90. A steady `reader` saw the top in 1.8 s, and the two levels below in 0.9 and 1.2 s.
A search of names looked at 40,000 in 12 s. Publishing that folder from the page took the client to 1,047 MB, against a mark of 500; it had 389 MB when the summary was made.
