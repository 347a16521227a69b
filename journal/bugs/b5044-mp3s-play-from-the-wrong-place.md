# B5044: MP3s of speech, or of varying rate, play minutes from where they say (open)

**Found by** two model testers, in Chromium. A file of 20 minutes at 32 kbit/s showed as 11:26.

**Cause, from reading.** `film/mp3.js` takes the rate of the first frame, which is often the encoder's `Info` frame.

**To try.** Hand the verified bytes to the browser's own player where our parsing is unsure. No fix has been tried.

**Test.** None.
