# Films in a browser

The site fetched a film whole before it played, and refused one of over 128 MiB. The local page gave the browser an address with ranges, which read too little ahead to use a visit's fast start, and gave up at an outage.
A trial had shown that only MediaSource works both at a site and from the disk. A service worker would also tell the web server when a film was opened.

## The library

| | For | Against |
|---|---|---|
| Mediabunny 1.66 | Reads MP4, Matroska, MP3, WAV, Ogg and FLAC lazily | MPL-2.0, which is not among the licences that `deny.toml` allows. By its source, it ends a fragment only at a key frame, so the first frame would wait for up to ten seconds of film. Not built |
| mp4box 2.4.1, as its manual uses it | BSD, and cuts anywhere | Makes an object for each sample: **200 MB** and 1.1 s for two hours (554,000 samples, in Node). A table of 20 bytes can claim four billion, and a camera's uncompressed sound has 48,000 a second |
| **mp4box for parsing and writing boxes, with our own table of samples** | **22 MB** and 0.5 s for the same film. 46 kB packed | About 150 lines of ours read tables and fragments |

WebM and MP3 go to MediaSource as they are, so each needed only its length and its places to seek to. WAV, Ogg and FLAC would need a new container, and are still fetched whole at the site.
The program is built without npm, so the library's files are in the tree, unchanged. `.ci/javascript` compares them with the pinned package.

## Reading ahead

MediaSource holds little on a phone, and drops what it likes. So it gets 15 s, and the page keeps up to 64 MiB of the file's own bytes. The bytes that a visit's first step brings early then cover its slow ones.
Sound may lie far from its picture, so there can be two fetches, and the one that the player waits for has the line. Before playing begins there is one: a phone's film has its header last, and a paused response still fills several megabytes of socket buffers.

An exact seek must fetch from the key frame before it, which can be 2.5 MB at 2 Mbit/s, or 8 s of a visit. So if that would take over a second, the seek lands on the key frame.

## What failed

- **WebKit showed grey after some seeks,** while its clock ran on, so a test of `currentTime` passed. Each frame's brightness now says its time. It happened when a fragment ended just at the sought time. Our reading is that WebKit then ends the seek, finds no frame, and decodes the next fragment without its key frame. No fragment ends there now.
- **WebKit once stayed in `seeking`** on a loaded machine, and 66 seeks did not repeat that. Reading the code found that an abandoned segment could go on reading beside the new one, which is fixed. The player also repeats a seek that has all its frames and does not end. We do not know which was the cause.
- **Crossing holes** at first skipped a frame whenever the line was slow. Frames come out of order, so the end of what is buffered always has holes.
- An HEVC film with open groups showed grey after a seek in WebKitGTK, which was not traced. Chromium's MediaSource refuses Opus in an MP4 that ffmpeg made from 16 kHz, and the page then plays it the old way.

## The download

Since 0.6 the client's module has grown from 934 to 1,227 kB, before this work. `regex` has come back into it, by `File::readable` and `MailboxSplitter`: about 345 kB of code before packing, and its tables. Those calls now run in the parsers' worker, as jobs, which also takes the tables of charsets out: **1,227 to 1,034 kB**. Splitting a mailbox now costs a worker for each 8 MiB, which was not timed.
The parsers are now packed with LZMA too, and unpacked in a worker of their own: 2,974 to 2,465 kB.

## The link's timing

Parsing runs in its own worker, and decoding in the browser's media threads, so neither holds the client's thread or the pacer's. They still share the processor. On one core a playing film scores 0.83 ([B3702](bugs/b3702-a-playing-film-shows-on-one-core.md)).

## Figures

`scripts/page.py watch --seconds 150`: 2 Mbit/s in a default visit, in Chromium, with servers of the `dev` profile on loopback and a load of about 70 on 32 cores. One run, with no delay, no failing servers and no limit of one core.

| | |
|---|---|
| First frame | 1.3 and 0.8 s |
| Five seeks, and four stalls between them | Each 0.4 to 1.6 s |
| Played through | No stall |
| Memory above an empty tab | 213 MB |

A visit's long step is only a fifth faster than this film, so a player that starts at once after a seek can run dry. Waiting for a second or two more of film was not tried.

Ten minutes, by `wide_area -- scripts/page.py --core N --raids watch`: 30 servers, 80 ms, a tenth failing, and the browser on one core. The servers' cores had a load of 100 to 190, and other timings at times shared the browser's.

| Run | First frames | Slowest seek | Stalls when played through | Memory |
|---|---|---|---|---|
| Seeks first | **5.9** and 1.5 s | 4.1 s | 5, of 4.4 s in all | 333 MB |
| The same, freeing buffers at once | 1.7 and 1.3 s | 3.8 s | 3, of 2.7 s | 378 MB |
| Playing first | 1.5 and 1.7 s | 3.8 s | 2, of 1.4 s | **262 MB** |
| The same, freeing buffers at once | 1.5 and 1.6 s | 3.8 s | 2, of 1.2 s | 356 MB |

- The first two rows count what the page of the seeks had left in memory, so the script now plays first. The third also had the saves' freeing off, which a film does not use.
- **Freeing buffers at once took more memory,** against our guess. It is in b8146ec0, and c4633366 removes it. The likely cause is that large garbage is what brings on a collection of the rest.
- The stalls that were placed came 100 to 220 s into the film, when minutes of it should be in hand. The last two rows ran together, and had theirs in like pairs. So we suspect the processor, but the mark of none is missed. A film of 1 GB was not run.

### On calm cores, with a burst of two minutes

The same command, with servers of the `dev` profile on three calm cores and the browser on a fourth. The visit had 576 KiB/s and then 280, and the site had the fix of [B3982](bugs/b3982-freed-buffers-stay-in-chromium.md).

| Run | First frames | Slowest seek | Stalls when played through | Memory |
|---|---|---|---|---|
| 1 | 2.5 and 2.4 s | 3.0 s | **2,** of 0.8 s in all | 226 MB |
| 2 | 2.3 and 2.3 s | 3.5 s | **1,** of 0.3 s | 226 MB |

The stalls in mid-film are gone. From the second minute on, about 30 MB were in hand, which is two minutes of film, and that grew. The load and the timetable changed together, so we do not know which had caused them.

**The mark of no stall is still missed.** All three came in the film's first second, with nothing buffered: the browser starts on the first fragment of 0.25 s. Holding the start until a second or two is buffered should cure that, and the first frame has 2.5 s to spare. It was not built. A film of 1 GB was still not run.
