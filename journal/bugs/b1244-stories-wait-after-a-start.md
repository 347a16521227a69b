# B1244: a kept feed's stories wait up to ten minutes after a start (no fix)

**Found by** a model that compared the promises of 0.5 and 0.6.

**Why no fix is possible.** FEED5 wants a story within a minute. R20 wants a follow to mark nobody. A story must be read from its holders, and they see when.
If every follower reads it within a minute of starting, a watcher of the line and one holder can match those starts to the feed, and each start adds evidence. Sending every story to everyone would hide that, but no lane carries it.

**Tried.** A wait of at most 60 s. The stories came in time. The first requests of 12 starts came after 3 to 55 s, and their middle eight spanned 26 s, where 140 are demanded. Undone.

Titles do not wait, and a story that is opened is fetched at once.

**Tests.** `feeds::keeping::known_bug_b1244_…` and `feeds::starts`. Each wait passes one of them.
