# The marks for a large leak

**Problem.** Most marks for [folders](folder-trees.md), [search](search-index.md) and [uploads](upload-speed.md) had been calculated, or timed under load. `scripts/leak.py` repeats them.

## On a calm machine

It had 32 cores, with all files in memory, and ran 0.5 and this version in turn. These runs came before plain files were spared the worker.

| Random bytes on `archive`, 30 servers | Seconds | The command's CPU | Command, client |
|---|---|---|---|
| 128 MB on 0.5 | 24.3, 25.4, 25.3 | 2 s | 91 MB, 155 to 166 MB |
| 128 MB | 12.9, 13.9, 13.6 | 2 to 3 s | 91 MB, 260 to 299 MB |
| 1,024 MB | 45.4 | 17 s | 91 MB, 334 MB |
| 4,096 MB (mark: 180 s) | **149.4** | 65 s | 91 MB, 361 MB |

That is 10 s and then 29 MB/s, in nearly constant memory.

Checking and indexing took **51.8, 58.0 and 62.2 s** on 8 cores, with 270 to 336 s of CPU. The 72,170 files of 1.5 GB were Debian's documentation of Python, Linux, PostgreSQL, OpenJDK and Rust, its handbook, and two packages of TeX's manuals.
The mark is 45 s for 56,000 files of 1.4 GB, which this misses when scaled by bytes. The profile is flat: PDFs' text takes about a quarter, led by `shelf_pdf::numbers::malformed` with 5.5%, and the filter of the search for secrets 5.4%.
Indexing long files first showed no gain that stands out: one run before it took 58.6 s, on another machine.

## A million files

We took small files to cost only CPU, which more cores would give. But the calm machine had not published and searched 100,000 notes after 100 s, nor a million after 400 s, and both runs were cut off.
Each pass sent each file to a confined worker, and managed about 5,000 files a second on 8 cores, and 2,300 on 32 busy ones. The likely cause is that each trip starts a thread to time it.

A file with nothing to parse or unpack now stays in the command. The search for secrets rose to 50,000 notes a second, and indexing from 2,100 to 10,000, in a development build at a load of 100. **Mail and HTML still make the trip.**

The figures below had a load of 65 to 120 on 32 cores. The million were 200,000 notes with five hard links each, in a development build. Publishing them took 224 s. The 100,000 were in a release build from before these changes.

| The first ten paths, in seconds. Six cold clients at once, at 80 ms | One or two words | `the of and` | `"the kernel"` |
|---|---|---|---|
| Visitor, 100,000 files, one run | 4.4 to 4.6 | 5.0 | 10.6 |
| Steady, 100,000 (mark: 10) | 6.2 to 7.0 | 8.9 | **34** |
| Visitor, a million, two runs (mark: 5) | **6.6 to 8.3** | **8.4, 8.6** | **15** |
| Steady, a million | 10.1 to 16.9 | 14.4, 15.0 | 36 |

A visitor waits about as long for a rare name as for common words, so rounds are the likely limit, not bytes: each of the index's four reads first needs the layout's nodes. A phrase must also read its files.

**Nodes ahead.** Each round now says where the next will read, and the client fetches the nodes above that place meanwhile, if they take under 0.3 s of its link. By count that leaves six rounds of nine or ten.
These are a million different notes, with the fourth hop, in development builds at a load of 55 to 160. The two versions ran in turn, three times each, and each figure is the median of one run's five queries of words.

| Seconds | Before | Nodes ahead |
|---|---|---|
| Visitor (mark: 5) | 10.5, 9.9, 10.8 | **8.0, 8.6, 9.1** |
| Steady | 13.3, 13.0, 14.4 | 11.6, 11.3, 12.1 |

Phrases gained nothing that stands out: 17 to 22 s for a visitor, and 34 to 38 s on the steady lane. **The mark stays missed.** A visitor's round takes over a second here, so five seconds allow about four.
That needs guides that name their leaves' pieces, and a root inside the head. Every listing would then read the index's root, and the index could no longer be built apart from the layout.
With `--all`, `the of and kernel` gave the same 59,712 paths as `grep`.

**300 KB.** `the of and` read 603 KB of index. A query whose lists are all long now reads two leaves of each first, and gives up its exact total for that. The bytes were not counted again. The steady lane's times only bound them, at 330 to 550 KB.

**Memory (mark: 500 MB).** The command's peak fell from 515 to 398 MB, beside a client of 431 MB. The sorter now keeps its buffers between runs, and a survey takes 24 bytes less for each file. Their gains were not measured apart.
The page does both jobs in one process. It had reached **684 MB** at 85% of the upload, where its test network was full. Its summary now lists 50,000 of the files with nothing to say, and counts the rest.
A finished publish drops its survey, but what stays resident was not measured. Going lower needs the survey, at about 170 bytes a file, on the disk.

## Other marks that stay missed

These figures are from the earlier entries, and nothing new was tried.

| Mark | Figure | Why |
|---|---|---|
| Bytes at 82% | Past the first 64 MiB, text is at 89% and CSV at 86% | Level 9 gains one point for five times the CPU. Level 10 meets the mark at 1.2 MB/s a core, so 4 GB in three minutes would need 19 cores. Longer units cost every reader of a small file |
| An index of 20% | Mail of 2 KB is at 24%, and notes of 520 bytes at 26% | A list has an entry for each different word of a file, and a short file repeats few. Without the followers, a phrase would read 1,203 mails in place of 353 |
| A removal for a few MiB | 5 to 16 MB in an index of 39 MB | Every leaf with one of the file's words must change. A list of removed files would be free, but would give their words to the new edition's readers |
