# Making "checked" true

Version 0.2 looked for known fields in four formats, and called a file checked if nothing went wrong. On 2,659 public files it called 1,239
checked. In 100 of those it had left out 201 details that exiftool or a plain search of the XML found: 4 coordinates, 37 names, and 160
folders, accounts or mail addresses. Another 1,391 files were not checked at all.

## More fields, or a different default

Adding the missed fields would have mended these files and no others. So the default is reversed: a reader must know a part by name to pass
over it, and everything else is searched for shapes and listed as unread. That includes bytes that nothing points to, in Exif, zip and OLE.
Likewise a field of metadata with an unknown name is shown, not dropped.

The price is that 1,044 files are only partly checked, mostly for makers' notes, printer settings, macros and leftover sectors. The summary
names the part, so the reporter can judge. The check is also slower: 7.5, 8.6 and 8.0 s for the 410 MB, against 0.5, 0.6 and 0.4 s, run
alternately. That is still far faster than any lane uploads, so I left it on one core.

## Libraries

The check runs in the client, where a panic ends the process. A library had to keep to limits on memory, depth and time, and let us see what it skipped.

| Job | Choice |
|---|---|
| zip, tar, gzip, xz, OLE, XML, mail headers, code pages | `zip`, `tar`, `flate2`, `lzma-rust2`, `cfb`, `quick-xml`, `mail-parser`, `encoding_rs`. Their input is metered, and the lists that `zip` and `cfb` load are capped |
| ID3 | Built first on `id3`, in "Check every part of a file for identifying details". A 255 KB tag took it 761 MiB, and a 1.9 MB tag of 100,000 frames was stopped after 40 s. Our own reader, in the next commit, takes 4 MiB and 0.1 s |
| Exif | Our own. `kamadak-exif`, which 0.2 used, needs a whole TIFF file in memory and does not say which bytes it passed over |
| PDF | Our own reader of values. `lopdf` loads a document through its index, so it does not see the author of an earlier revision. Not built |
| MIME's tree | Our own walk, with a limit on depth, over `mail-parser`'s headers and decoders |
| bzip2, 7z | Left out. The licence of `bzip2`'s decoder is not on our list, and `sevenz-rust2` brings a second version of `lzma-rust2` |

A child process would contain any library's faults, but an app that embeds the client has no copy of our program to start. Instead, 370,000
runs on damaged copies of the real files, and 540,000 on the tests' samples, with overflow checks on, gave no panic.

## How well it carries over

I wrote the readers against 882 files, then ran 1,395 others, mostly Apache POI's. That first run printed five misses in checked files. All five were
Japanese or Chinese names that the check had listed correctly and exiftool had printed as question marks, so I corrected the script. It also found
a real miss in a partly checked file, a path with `Documents%20and%20Settings`, now fixed. A third set, 382 files from Debian, had no miss.
Last, exiftool was told to write a position and three names into 419 of the files. Of the 2,365 details then in them, none was missed in a checked file, and 23
in partly checked ones.

## Wrong guesses

- I charged work by bytes read. A document of tiny attributes then took 77 s, because each ran nine patterns. Charging for each search brought it to 4 s.
- I took any decompression error for damage. PowerPoint leaves the streams of its embedded objects unfinished, so sound files were called damaged.

## The comparison by format

These figures are for exiftool 12.57 and 2,659 public files: the test files of ExifTool, exif-samples, metadata-extractor, nom-exif, Mutagen,
py-pdf, Apache Tika and Apache POI, without their fuzzing and security cases, and 382 files from six Debian packages.

| Format | Checked | Partly | Details to find | Missed, partly checked | Missed, checked |
|---|---|---|---|---|---|
| Pictures | 314 | 138 | 209 | 5 | 0 |
| Video and sound | 174 | 32 | 106 | 1 | 0 |
| PDF | 209 | 34 | 335 | 3 | 0 |
| Zip-based Office, and archives | 512 | 315 | 1,490 | 0 | 0 |
| Old Office, Outlook and RTF | 361 | 522 | 1,668 | 0 | 0 |
| Mail (exiftool reads none) | 13 | 3 | 0 | 0 | 0 |

The other 32 files are not checked. No miss is a position. The nine are in an encrypted PDF, two makers' blocks, an AFCP trailer and FLAC inside Ogg.

On one core of an AMD EPYC server that was busy with other work, all 410 MB take about 8 s and 30 MB of memory. The worst of 18 files built to
exhaust the limits took 7 s, and the largest used 184 MiB.

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Limits

These apply to each file. Whatever is past one is listed as unread.

| Limit | Value |
|---|---|
| Files within files | 8 deep |
| Unpacked parts in memory at once | 48 MiB. Members of a tar archive, and those that a zip archive stores unpacked, are read in place |
| One block of metadata, or an SVG or RTF file | 16 MiB |
| Work | 32 MiB plus 200 times the file's size, up to 2 GiB, counted in bytes read, unpacked or searched |
| A PDF whose text is searched | 256 MiB, and 200,000 characters a page |
| The process | 1 GiB of memory, and 60 s plus 1 s for each MiB of the file |
| Values of one kind, and unread parts | 1,000 each |
