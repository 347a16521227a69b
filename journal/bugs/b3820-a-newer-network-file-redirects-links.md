# B3820: a stranger's network file can lead links to the stranger's site

**Found by** a second reader, a model, by reading. It was not run.

**Cause.** `site` in `network.toml` is not signed. `client start --network` takes the settings of any file with the same id, and no command of a client shows the site or the fingerprint.
Readers are told to get a newer file when they are cut off. In 0.7 such a file could leak no key, since its roster is signed.
Now one added line makes **Copy link** and `--link` give `https://stranger/#KEY`. That page's script gets the key, and its server the address of everyone who opens it.

**Copy link** does so unasked, and its notice names no site. `--link` is off for this very reason ([why](../links-for-chats.md)).

**The smallest fix.** A start says where links will lead whenever a file adds or changes the site, and the page's notice names it too. Only a site that the stewards sign removes the cause.
