# B2440: a pass went out uuencoded, or cut by HTML's tags

**Found by** a model tester, on real processes. 0.6 publishes the HTML too.

**How it showed.** The refusal said "holds a key" and advised `--allow-keys-in`, with which the pass went out. Inside a tar or an xz it needed no flag.

**Cause.** Only the screening of extracted text saw such a pass. Its search did not tell a secret from a key, and it opens only zips.

**Fix.** A search says which of the two it found, and no flag lets a secret out. Every search of bytes also reads text without its tags, so that holds inside any archive. The unpacker knows uuencoding, a file in a calendar or a card, and a mail inside a string of JSON.

**Cost.** Text with a `<` in it is filtered twice. That was not timed.

**Left.** `.cab`, `.Z`, `.lz` and `.br` are not unpacked, and now stand in B20's list. Nor is a secret found that is spelled with HTML's entities inside an archive other than a zip.

**Test.** `secrets::b2440_…`.
