# Pin 0.6's formats in one small network

**Problem.** Version 0.6 added a dozen formats, and only some had vectors. Spare copies need over 27 holders, and hints a store of over 4,096 slots, but noise does not compress and an archive stays in the repository for good.

**Decision.** One archive of 12 servers, 5 MB. One store is grown by `server resize` until it has hints, with zeros in its free slots. One spare copy is written through the store's own call.
What lapses (slots, claims and checkpoints) or lies outside a network (a browser's records) has its bytes pinned beside its code.

| Option | Why not |
|---|---|
| 42 servers, so that holders give spare copies by themselves | Every run would start 45 processes, to cover bytes that one call writes |
| An unfinished publish in the stored home | Its ticket follows from the source's place on a disk, and it lapses in 31 days |
| A browser's profile as the archive | It is the browser's format, not ours |

The test also passed with the clock 45 and 400 days ahead. It fails with a clock from before the archive was made, since the feed's edition has not come.

**Not pinned:** the site's `settings 1`, which is a plain object, and a home's `saved-proxy-login`.

**The commands of 0.5.** One script ran those in 0.5's guides against both programs, from a founding to a steward's restore. Every exit status was the same. The only JSON key that had gone was `repair_stranded_blocks`, as the changelog says.

**B910.** `demo` refused to start where `HTTPS_PROXY` was set, though it dials only loopback. Its clients now get `--no-proxy`.
