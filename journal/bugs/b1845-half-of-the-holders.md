# B1845: posts stop while half of the holders are silent (no fix)

**Found by** a model that compared the documents. The changelog of 0.6 says that they go on (FEED16).

**How it shows.** They go on only once the stewards have dropped those holders. A random third stops a fifth of the feeds until then.

**Why no fix is possible.** One lying courier can pass on the votes of half of the seats, which looks just like silence. If half could confirm a post, it could have each half confirm another under one number.
That breaks FEED4 with a single server at fault. Only the roster can tell a poster that the others are really gone.

**Tests.** `feeds::faults::known_bug_b1845_…`, and `feeds_go_on_after_half_of_the_holders_have_retired`.

## "Never as up to date"

The same changelog says that a feed which is held back never shows as up to date. Until the next index is due, a follower hears the same whether a post was held back or none was made. It could avoid the wrong word only by never saying it.
The promise that can be kept is FEED17's five minutes, which `feeds::hiding` tests. If most of an index's signers lie as well, the two stay alike until the panel changes.
