# Words that search missed in silence

**Problem (B697).** Some files counted as indexed, though words that a person would read in them could not be found. A reader takes "0 files" for proof.

| Kind | Cause | Now |
|---|---|---|
| `M\u00fcller`, `Dear\nAnn`, `M&#252;ller` | JSON and XML were plain text | A pattern finds each escape, and `serde_json` or `html5ever` decodes it |
| Tracked deletions and hidden text | `office_oxide` drops both | Those paragraphs follow the text once more, with the words |
| UTF-7 | `mail-parser` drops the character after an encoded run, and a last run altogether | Bodies go through `charset`. Such a header counts as not fully indexed |
| Chinese, Japanese, Korean and Thai at a line's end | Only PDFs' lines were joined | Text, mail and HTML's source are too |
| `off-` / `shore` in a PDF | Not noticed before | The two lines follow the page once more, without the hyphen |
| Mail saved as `.txt` (B780) | It is searched as its source. Found by using the page on Python's test mail | It counts as not fully indexed |

## Options

- Parsing JSON or XML whole would fail on logs of one object a line, on cut files and on dumps. Decoding every text would turn `C:\table` into "able". So a file's name or start decides.
- The library's switch for deleted text gave `VanterpoolQuillfeather` for a replaced name, which is the usual tracked change. So a `.docx` is read again with `quick-xml`, without its insertions. A `.doc` has no such way in, and counts as not fully indexed (B782).
- Joining lines in the index's own rules for words would also join paragraphs and a table's rows. It is done where the kind of file is known. A plain list still gives false matches, but the snippet shows the gap, and a miss shows nothing.

## Also mended

- **B698.** A mailbox's `From ` starts a message only before a date or a mail's header. The library splits at every one, so its iterator is gone. A zip's long name is shortened on saving, as any name that a disk refuses.
- **B699.** New paths took new numbers, which changed every list that named them. They now take the free numbers in order, and a renamed folder's files get their own back. Renaming a ninth of 6,000 files changes under 6 of more than 50 blocks. Another added or removed file can shift them all (B784).

## Escapes anywhere (B826)

A name or a start cannot tell JSON in a table's cell, a log, a mail or other JSON.

| Option | What is wrong with it |
|---|---|
| More names and starts | Each review found another |
| Count a file with an escape as not fully indexed | Every `C:\temp` would count, and the words would stay lost |
| **Keep the text, and let each passage with an escape follow once more, decoded, four layers deep** | `C:\table` also matches "able" |

The guess from a file's start is gone. A mailbox now splits only before a header. Where the `From ` line is not exactly a program's, or no sender follows, it stays in the message, and all of that head is searched and shown.
B782 stays: the library marks no boundary between a `.doc`'s deleted and inserted runs, and the file is counted.
