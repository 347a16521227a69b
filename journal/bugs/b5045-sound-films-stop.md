# B5045: the player failed on films that the browser alone plays

**Found by** two model testers of 0.8.

| How it showed | Cause | Fix |
|---|---|---|
| A WebM froze for good at a pause in its picture | MediaSource takes a pause for a hole | `webm-clusters.js` gives each picture a duration that lasts until the next |
| A WebM whose sound ends early was called damaged | MediaSource refuses its order of blocks, and the page fell back only before the first frame | The browser's own player takes over at any time, at the same place |
| Uncompressed sound was silent | MediaSource's list of codings was taken for the browser's | The browser's own player gets the file |
| An outage was blamed on the film | The advice used the lane's rate while offline | It says that nothing is arriving |

A browser that shows what was cut ([B5031](b5031-trimmed-footage-is-played.md)) gets none of these files if it has a cut or a track that is switched off. A cut at the end now counts too, since WebKit on Linux plays past it.

**What failed.** We first blanked the track's usual duration, so that the browser would work each out, and nudged a player that stood still. A pause that ends a cluster stayed a hole: in Chromium the sound played to the end under the frame of second 2.5. A jump over the hole would skip its sound.

**Cost.** About 20 bytes more for each frame, in memory only. At the site, a file that the browser's player takes over is fetched whole, and again from its start.

**Left.** B5581: at the site such a file cannot be handed over if it has over 128 MiB. MediaSource plays only where every track has something, so sound that ends early would have to be made up.

**Tests.** `scripts/browsing/odd_films.py`, with `known_bug_b5581_…`, and `an_outage_is_not_blamed_on_the_film` in `films.py`.
