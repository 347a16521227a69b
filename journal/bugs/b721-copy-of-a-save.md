# B721: a killed Chromium leaves a copy of a save (fixed up to 128 MiB)

**Found by** the model that built [the site's saves](../the-page-in-a-browser.md).

**Cause.** A save was a response's body, which Chromium spools to its profile from about 5 MB on.

**Measured** with a bare page, which gave a worker's blob to a download. All figures are MB.

| File | Spooled: in the profile | Memory | Blob of blobs: in the profile | Memory |
|---|---|---|---|---|
| 4 | 0 | 15 | 0 | 27 |
| 12 | 6 | 22 | 0 | 30 |
| 100 | 94 | 64 | 0 | 154 |
| 500 | 494 | 103 | 0 | 552 |
| 2,500 | 2,494 | 76 | 2,142 | 2,213 |

**Fix.** The first 128 MiB are a blob of blobs, and only the rest is spooled.

**Cost.** That much more memory, and by an earlier measurement twice that in Firefox. On the real site, a save of 200 MB peaked at 486 MB in Chromium and 458 MB in Firefox. Two runs with 1 GB were stopped by our limit of 330 s on a busy machine, with no result.

**What is left.** Larger saves. All of them in memory would take their whole size, and at 2.5 GB Chromium writes that to its profile too. A phone was not tried.

**Tests.** `a_save_that_fits_in_memory_…` in `browsing/visits.py` fails with the old worker. `known_bug_b721_…` and the two cases that wait for the copy to go make the worker spool at once.
