# B5641: a long MP3 of varying rate still played up to 50 s from its time

**Found by** a model tester of the fix for [B5044](b5044-mp3s-play-from-the-wrong-place.md), with three hours from ffmpeg.

**Cause.** The summary's places are only as exact as a 256th of the file. A seek also began inside a frame, which is the likely reason that Chromium refused one.

**Fix.** The places are not used: frames are counted whenever the rate varies. Only whole frames are passed on.

**Cost.** A seek ahead in any MP3 of varying rate fetches all that lies between. On `reader`, an hour at 64 kbit/s takes 15 minutes. A right answer goes before time.

**Test.** `film/mp3.test.mjs` allowed such a file 2 s, and now 0.2.
