# B3820: a stranger's network file can lead links to the stranger's site

**Found by** a second reader, a model, by reading.

**Cause.** `site` in `network.toml` is not signed. `client start --network` takes the settings of any file with the same id, and no command of a client shows the site or the fingerprint.
Readers are told to get a newer file when they are cut off. In 0.7 such a file could leak no key, since its roster is signed.
Now one added line makes **Copy link** and `--link` give `https://stranger/#KEY`. That page's script gets the key, and its server the address of everyone who opens it.

**Copy link** does so unasked, and its notice names no site. `--link` is off for this very reason ([why](../links-for-chats.md)).

**Fix.** The file's site no longer chooses where a link leads. **Copy link** ignores it, so the local page and the single file give the bare key. `--link` takes the whole address, and refuses one that differs from the file's.
So a stranger's file, first or later, can only cause a refusal, which names both addresses. The end-to-end test in `links` covers the page and both commands.

**What is left.** The local page gives no web address. A site that the stewards sign would allow one for later files, but not for a first.
