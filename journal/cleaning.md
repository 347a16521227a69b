# Cleaning photos and videos

The check found a photo's position, but nothing could remove it. Other tools leave things: `img-parts` kept the author in XMP and a JPEG's trailer, and dropped the orientation. `exiftool -all=` kept a video's time, and left the originals in the folder.

## The design

- **A list of what stays,** not of what goes. The check's walkers were split so that both use them.
- **The confined worker plans, and its parent copies.** A plan is ranges of the original, and new bytes. Sending a video through the worker's pipe would copy it twice more. The one thing that the parent parses is the lengths and messages in H.264 and H.265 frames, since the worker would need a round trip for each frame.
- **Boxes stay where they were.** Tables are written anew with the listed boxes, and every byte of media data that no kept track points to becomes zero. That removes a data track's samples, a preview and a motion photo's video by one rule, and no offset is patched. It shows how large the removed parts were. Packing the file anew would hide that, and could put the header first, but must patch chunk tables, item tables and fragments. It was not built.
- **Notes in frames become filler** of the same length. x264 and x265 write their options there, iPhones a block of their own, and ffmpeg its version into AAC.
- **A codec that is not on the list is refused.** A frame of Motion JPEG can hold Exif.
- **The copy must pass the check with no detail and no unread part.** The check does not look inside frames, so that part rests on the trials below.

## Trials

The files are the pictures and videos of six public repositories' test data: exif-samples, nom-exif, PhotoPrism, Immich's test assets, pillow-heif and AndroidX Media. They are from Apple, Samsung, Google, Vivo, Huawei, Xiaomi and other phones, from cameras, and from encoders. Files named as fuzzed or crashing were left out. The first run found two faults, and no other set was held back.

| Format | Cleaned | Same frames | Neither decodes here |
|---|---|---|---|
| JPEG | 323 | 317 | 6 |
| PNG | 56 | 56 | |
| WebP, AVIF | 14 | 14 | |
| HEIC | 62 | 62 | |
| MP4, MOV, M4A | 150 | 141 | 9 |

Frames were compared by ffmpeg's `framemd5`, by libheif for HEIC, and by Pillow for WebP and AVIF. No pair differed. `exiftool -a -u -ee` finds a position in 147 originals, and no position, name, device or time in any copy. No copy has the name of x264, x265, ffmpeg or a phone's maker among its bytes. All 151 colour profiles that Little CMS could apply give the same colours, and the orientations are the same.

Of the 657 files, 52 were refused:

| Files | Why |
|---|---|
| 28 | A codec that is not listed, or encryption: MPEG-H 11, DTS 4, IAMF 3, encrypted 3, and one each of seven more |
| 19 | Damaged or cut short. Most are stubs that hold only metadata. ffmpeg plays a few, such as a movie whose media box claims more than the file has |
| 5 | Not known as one of the formats: two are empty, and one is a MOV that starts with a `free` box |

No copy was opened on a phone, or by Apple's decoders.

What the first run found:

- Two of Samsung's slow-motion videos kept x264's note. They put several units under one length, with start codes between them. Had the note come first, the slice after it would have been overwritten.
- Two iPhone movies with no `ftyp` lost the empty box by which they are known. The second check refused their copies.

## Speed

A 1.05 GB iPhone video, made by repeating a clip, in the page cache. A development build, five runs alternately with `cp`, on a busy machine.

| | `cp` | `clean` | Ratio of the medians | Memory |
|---|---|---|---|---|
| Hashing on a thread beside the copy | 0.34 to 0.43 s | 0.82 to 0.99 s | 2.5 | 32 MB |
| And reading for the hash on another | 0.39 to 0.67 s | 0.94 to 1.18 s | 2.3 | 38 MB |

The mark was 2, and is missed. The floor is the original's SHA-256, which takes one core 0.63 s even with the processor's instructions for it, or 1.7 times the copy. The second row's gain is within the noise. BLAKE3 would be faster, but a court knows SHA-256.

A release build on eight calm cores, with 1.05 GB of H.264, seven runs alternately:

| | Median (range) | Memory |
|---|---|---|
| `cp` | 0.46 s (0.43 to 0.48) | |
| `clean` | 1.08 s (1.01 to 1.12), or **2.35 times** | 28 MB |
| SHA-256 alone, from `openssl speed`'s rate | 1.03 s | |

So the load was not the cause, and `clean` is within 5% of its floor. Nothing was changed. Only another hash would meet the mark here, or a disk that copies under about 2 GB a second (calculated).

Seven more runs on three cores gave 0.94 s against 0.39, or **2.4 times,** in 28 MB. `openssl dgst -sha256` took 1.09 s for the same file.

## The summary

36 photos and videos gave 458 lines, with the positions in the middle. The summary now tries three levels, and takes the first that fits 22 rows of 100 columns: every list, two items of each, or values of only the worst kinds. These files take 19 lines. `--dry-run` prints that screen and then every list, since it is documented to show all.

A video is pointed out if its mean rate is above that of a visit's long step, 2.5 Mbit/s. The suggested command made 0.9 Mbit/s of an iPhone's 21.

## Why a dry run of 22 MB of JSON took over 20 s of processor time

The guess was the search for secrets in its random base-64 ids. A profile gives that a tenth. The rest is Brotli at level 10: the exact cost needs the exact compressed size, and [the first 64 MiB](folder-trees.md) are compressed thoroughly, at one or two MB a second. It is the same for any text, and does not grow past those 64 MiB. Nothing was changed, since another level changes the stored bytes.
