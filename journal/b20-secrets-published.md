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
