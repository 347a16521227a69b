# Public mail and zips, against Python

434 test files of five mail libraries (Ruby's `mail`, `mail-parser`, two for PHP, and Python's) and 287 zips (libzip, yauzl, JSZip) were published on a test network. Each listed attachment and member, up to 60 of a mail and 40 of a folder, was saved with `fetch --only`, and compared with Python 3.11's `email` and `zipfile`. Many of these files are broken on purpose.

| Attachments | 0.6 | Now |
|---|---|---|
| The same bytes | 300 | 306 |
| An attached mail: a stretch of the file, or with the same parts | 66 | 59 |
| Not matched | 47 | 13 |
| Refused | 0 | 40 |

Of the 13, six are encoded attached mails, which Python does not decode. With their type changed it gives the same bytes. Seven lie in four mails in which Python finds no parts: a boundary is folded, a semicolon is missing, or there are two types. No second tool checked those.

Of the 40 refusals, 25 are multiparts that cannot be split, or parts with damaged headers. Six are notes of a file that is elsewhere, five have a damaged or empty encoding, two an unknown one, and two are cut.

| Mails, by their own text | 0.6 | Now |
|---|---|---|
| Whole | 384 | 330 |
| Partial | 42 | 94 |
| Not read (seven have no headers at all) | 8 | 10 |
| Whole, but a word of Python's is not shown | 37 | 8 |

In those eight, Python's words come from text that it garbled or left encoded (3), or from headers that it took for the body (5). This compares what is shown, which comes from the same reading as what is searched.
A frequent new reason for partial is a raw Latin-1 header. Its words are found, but its charset is a guess.
In about 20 malformed mails, 0.6 listed a recovered or nameless part under a path that no longer opens.

| Zips | Now |
|---|---|
| Open | 242 |
| Refused: damaged, cut or split 24, bad names 8, overlaps 4, no end 4, false counts 2, another zip in the comment 2, a name twice 1 | 45 |
| Members with the same bytes | 364 |
| Members with other bytes | 0 |
| Members that match their checksum, but that Python refuses | 11 |
| Members refused: locked 29, checksum or size 26, method 9, bomb 3, overlap 3, damaged 2 | 72 |

0.6 opened the two with a zip in their comment.

## Fuzzing

libFuzzer ran `.fuzz/reading.rs` on two busy cores for half an hour, from these files, and found nothing: 304,915 mails in 30 minutes, and 3.1 million zips, 2.4 million indexes and 1.2 million links in 10 each.
