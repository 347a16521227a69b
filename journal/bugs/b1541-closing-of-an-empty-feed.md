# B1541: a closing of an empty feed disowned its first post

**Found by** a model tester, on real processes.

**How it showed.** A post was confirmed while `feed close` waited at its question, and the closing succeeded too.

**Cause.** Only a closing that stood by some entry was bound to what its owner had read. An empty lineage also meant that it was bound to nothing.

**Fix.** Every first closing without `--after` is bound. A name of zeros stands for an empty feed, so the seats' check is unchanged.

**Test.** `feeds::closing::a_closing_that_read_an_empty_feed_…`.
