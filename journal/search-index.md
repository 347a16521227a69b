# The search index

**Problem.** In 0.5 a name that stood in three documents gave "0 files". Three marks pull against each other: 20% of the text's size, 300 KB of reads at a million files,
and a few MiB for an edition that holds no word of a removed file. Mail and declared charsets were not decoded either (B518).

The corpus is 72,327 files of 1.18 GB: Debian's documentation, 4,234 mails, and Office libraries' test files. The machine's load was 80 to 170 on 32 cores, so no wall time here means much.

## Phrases

| Text | Index, before Brotli | Positions alone (estimated from their entropy) |
|---|---|---|
| All, 420 MB (no `.gz` files) | 9.2% | 18.0% |
| Python's manual | 6.7% | 18.6% |
| Office files | 10.2% | 17.4% |
| Korean help | 15.8% | |
| Debian's handbook, in all its languages | 16.8% | |
| Mail, 2 KB each | **24.3%** | 18.2% |
| A million notes of 520 bytes | **26%** | |

Positions would use the whole allowance. So a list says only which of 16 classes of word follow the term in each file, and the reader opens the likely files, as it must for snippets.
For 40 random pairs of words in the mail, 1,203 files had both, the classes left 353, and 241 had the phrase. In the whole corpus these were 82,673, 45,531 and 37,450.
The price is that a phrase of common words, or a Chinese word of three characters, may read many files in vain. Short files miss the 20%.

## Editions

| Option | One file differs | A search at a million files |
|---|---|---|
| One table, numbered anew (measured) | 37.5 MB of 38.7 | 4 rounds |
| One table with lasting numbers, and cuts by hashes of keys (measured, chosen) | An added sentence: 0.17 MB. A removed file: 5.2 MB at the median of 2.8 KB of text, 12.9 MB at 16 KB, 16.0 MB at 68 KB | 4 rounds |
| An index for each 4 MB of index, by files (calculated) | 4 MB | 35 indexes for the notes, and hundreds for real files, at 15 KB a word in each |
| The old index, and a list of removed files (not built) | Almost nothing | It keeps the removed words |

A removal rewrites about one leaf for each different word in the file, so it misses "a few MiB" for long files, and by more in a larger index. Shorter leaves would help in proportion, but tell a courier more.

## Reads

A million notes that were cut from real text, with an index of 138 MB. These are the index's own bytes for ten paths, before Brotli, which shrinks the paths' 60 to 90 KB.
The head and the layout's nodes come on top, in bytes and in rounds, and were not measured.

| Query | Files | Rounds | KB |
|---|---|---|---|
| A rare name | 56 | 4 | 106 |
| `transaction` | 11,563 | 4 | 142 |
| `transaction commit` | 2,822 | 4 | 168 |
| `"foreign key"`, before reading the files | 1,398 | 5 | 186 |
| `the` | 817,610 | 4 | 273 |
| `the of and` | 397,210 | 4 | 603 |

Keys start with a byte of hash. In plain alphabetical order, one leaf of a large index would nearly spell a name.

## Checking on all cores

Each thread keeps its own confined worker, since a worker ends with the thread that started it. A dry run of the corpus, which also prices it, took 292 s of CPU and at most 219 MB in one process.
That is 37 s on 8 free cores at best. Publishing the million notes on 32 threads took 1,061 s of CPU, two thirds of it in the kernel, and **515 MB** in the command, until a test network that was too small refused it.

## Parsers

`calamine` and `mail-parser` were given. `office_oxide` reads the old `.doc` as well as `.docx`. It is young and has 120,000 lines, and its usual entry starts a thread, which the confined process cannot.
An app that embeds the SDK cannot be started as a worker unless it says so. Parsing in its own process instead would let one file end it, so such files count as not indexed.

## Checks and slips

14 searches through a real network, in 15,066 files, were compared with `grep` on the extracted text. They missed none of 11,715 matches, and had one more, which differed by a Greek accent.
Three planted bugs each failed their test: a follower lost between a long file's parts, an unchecked path, and a phrase matched by its last word.

The command's socket took the first result for the last reply, which only the end-to-end test showed. A mail with CR alone at its lines' ends lost its headers silently, and is now refused and counted.
A quarter of the corpus's files are `.gz`, which the design had not foreseen.
