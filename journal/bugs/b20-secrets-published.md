# B20: a pass or a feed's secret was published

**Found by** the client tester and the page tester, both models.

**How it showed.** A mailbox with a pass after 76 KB, a tar of a folder with one, and a note in which it was wrapped all got keys. A reader could publish with the fetched file as `--pass`.

**Cause.** There were two rules for one thing. The parser read the whole text and ignored everything but letters and digits. The guard read 64 KiB, wanted an unbroken word, and opened nothing.

**Fix.**

- Parser and guard share one filter, `format/src/letters.rs`, which now works on a stream. The old one copied the text 21 times, which would not do for 32 GiB.
- `format/src/secrets.rs` looks in its output for a prefix and 50 letters of the secret's alphabet, with one stray allowed. It asks for no checksum, since a mistyped secret is easily mended. Every `Source` runs it over all its bytes and names.
- The confined worker has a second task. It opens a file as the check for details does, and searches all that it unpacks or decodes, past the limit on memory too. The command and the page run it, also under `--yes`.
- A pipe is fed to the worker as it goes up, and its end is sent only after the verdict. Spooling every pipe was rejected, since it would need up to 32 GiB of room.

**What is left.** In a pipe, or inside a compressed archive, a container is opened only as far as 48 MiB, apart from a piped archive or mailbox itself. A file that crashes the worker is published.
An app on the SDK gets the search of the bytes, and must call `shelf_summary::refuse_packed_secrets` for containers, since only a program can provide the worker. Where no worker can be confined, no container is opened.

**Cost.** The survey searches every byte, and `--yes` now unpacks containers once. The search runs at about 200 MB/s.

**Tests.** End to end: `secrets::*` and `page::the_page_refuses_a_packed_pass`. Unit tests in `letters.rs` and `secrets.rs` cut the text at every place, and compare every Unicode character with its normal form.

## Second fix: any size, more archives, and apps

**Cause of what was left.** A container could be opened only from a file or from memory, and only by a worker that a program lends.

**Fix.** The new crate `unpack` reads a stream once, and knows each packed part by its first bytes: members of zip and tar, gzip, xz, bzip2, Zstandard, LZ4, 7z's LZMA2, PDF streams and mail attachments.
The worker uses it for a part that is too large for memory, for unknown formats, and for a file of which damage or a limit kept it from reading a part.
`publish_source` runs it in the app's own process, unless a worker has searched the source. So does the program where it cannot confine one. That runs decompressors on a stranger's bytes, but no parser of documents.

**Turned down.** Spooling large parts to a file needs room, so a publish could fail for it. `bzip2-rs` buffers one block's plain size, which by its source is too little for photographs, and `bzip2`'s licence is not allowed.

**Cost.** A file of unknown format is now read once more before it is published. Five more libraries.

**Left.** What is encrypted, RAR and 7z's other methods are not opened. Nor is a container that spans two frames of Zstandard or LZ4.

**Tests.** `unpack`'s `samples`, and in `secrets`: `…in_a_large_archive_inside_another`, `…at_the_end_of_a_large_mail_or_pdf…`, `…in_archives_that_the_check_for_details_does_not_open` and `an_app_needs_no_call…`. `known_bug_b20_…` has a 7z in PPMd.

## Third fix: `.lzma`, more of 7z, long histories and deep layers

- A `.lzma` file is known by its header.
- A 7z lists its methods and sizes last, so each stream is tried as LZMA2, LZMA and Deflate. LZMA has no end mark there, and its decoder runs on into the next stream. That one is sought near the failure, as a place where 48 bytes decode well.
- LZMA may remember 256 MiB, as 7-Zip's highest level does. A match that reaches further back makes the search give up.
- The worker spent two of its eight levels on each layer of a pipe, and passed over what lay deeper in silence. There it now hands over to the plain search, which opens ten more layers and gives up at the next.

**Trial.** 600 random folders were packed by `7z`, `lzma`, `cpio` and `zip` in 15 ways, with a key, a packed key, tokens or nothing. None was refused wrongly. One key was missed, behind a file of one byte whose Deflate also read as LZMA2, and that is mended.

**Turned down.** Refusing what cannot be opened: RAR and encrypted archives are ordinary leaks. Parsing 7z's list: it comes after the data, and a pipe is read once.

**Cost.** A hostile file can make the search hold about 1.2 GiB. A worker ends at 1 GiB, and the source is refused.

**Left.** Encrypted files, RAR and PPMd, for which we have no library. LZMA with unusual settings. In a 7z: what follows a stream that cannot be opened, all but the first in Deflate64, and a match of over 256 MiB in the older LZMA, which looks like its end.

**Tests.** Five more `samples`, `a_match_beyond_the_longest_history_is_not_called_free_of_secrets` and `secrets::a_secret_gets_no_key_under_any_number_of_layers`.
