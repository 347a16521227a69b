# Footage that an editor only hid

An MP4 that is trimmed without recoding keeps frames that its edit list leaves out, and a replaced track may only be switched off. [B5031](bugs/b5031-trimmed-footage-is-played.md) showed both to readers.

## Playing a film that begins between key frames

Its first shown frame is decoded from hidden ones. MediaSource drops frames before time 0, and with them all up to the next key frame.

| Option | Outcome |
|---|---|
| Move the hidden frames into view, as 0.8 did | The bug |
| Squeeze them into the first millisecond, and start after that | Not built. A seek to 0 would race with our own seek past them, and could flash the hidden key frame |
| Begin at the next key frame | Shows nothing hidden, and keeps every time right. It loses up to one key frame's distance of the start |
| Hand the file to the browser's player | Exact where that keeps to edit lists. The site must fetch it whole |

We first took the last for all browsers, which was a wrong guess. Each then played a film cut at second 57, with a key frame at 30, and one whose edit ends at 30 of 120 s:

| Browser's own player | First second shown | Length of the second film |
|---|---|---|
| Chromium | 57 | 30 s |
| Firefox | **30** | 30 s |
| WebKit on Linux | About 57, or no picture at all if the sound has no hidden part, as in a file from `ffmpeg -c:v copy -c:a aac` | **120 s** |

So Chromium gets the file, and so does Apple's WebKit, which we could not try: edit lists are Apple's own. The others begin at the next key frame and say so, as the site does over 128 MiB.
No browser tells whether it keeps to edit lists, so the page goes by its maker's name. A cut at the end needs none of this, since the player just stops there.

## Cleaning

Writing zeros over hidden samples would leave tables that point to them, and decoders read past a cut. So the tables are written anew, and the samples stay in their places.
The new track is then read back, and is used only if each edit shows as many samples, from the same time.

We compared ffmpeg's frames and sound of 42 files with those of their copies: H.264, H.265 and VP9, with AAC, Opus, ALAC and plain sound, whole, cut, in parts and in fragments.

- Closing a gap in the middle broke H.265 from x265: "Duplicate POC", and wrong frames. Its key frames are numbered on from earlier ones. A gap now stays unless an IDR frame follows it.
- Parts that were put in another order broke in the same way, so such a track stays whole.
- With 0.1 s of sound kept before a cut, AAC differed by at most 1 of 32,768, and Opus by 109. More would keep more of a voice.

A fragmented file is not trimmed, since its times are spread over the whole file. If any hidden footage stays, the film is refused (B5281).

## The warning

One whole hidden frame counts, since it can show a face. Sound counts from 0.3 s, because encoders begin with up to 2,112 samples of silence, which is 0.26 s at 8 kHz. None of the 10 uncut files raised it. No phone's files were tried.
