# B5044: MP3s played minutes from where they said

**Found by** two model testers of 0.8. Twenty minutes of speech showed as 11:26, and 6:40 played 11:40.

**Cause.** The first frame's rate was taken for the file's. That frame is often a summary with a higher rate, and a file of varying rate may have none.

**Fix.** A summary counts only if the file's sound ends where it says, which joined and truncated files fail. Without one the rate is sampled at the start, the middle and near the end. If it varies, a seek counts the frames up to its time, and the page says that the length is a guess.

**Turned down.** The browser's own player: Chromium gave 837 s for 600, and second 212 for 200.

**Cost.** A file without a summary starts two small fetches later, or four if its rate varies, and a seek in the latter fetches all that lies before it. A file whose rate differs only between the samples is still misjudged.

**Tests.** `film/mp3.test.mjs` compares each seek with ffprobe's list of frames, on files from LAME. `an_mp3_without_a_summary_…` is in `scripts/browsing/odd_films.py`.
