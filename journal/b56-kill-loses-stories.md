# B56: a kill lost ten minutes of stories, and a full disk deleted them

**Found by** the page tester, a model, and listed before as K49. Stories that had been ready for three minutes were gone after a kill.

**Cause.** The timer for saves doubled up to ten minutes. And when the follows did not fit on the disk, the file of stories was cut from its end, whatever lay there.

**Fix.** The timer stays at 10 s. Past 256 KiB of follows, about a thousand entries, it grows by a second for each 32 KiB, up to ten minutes. A full disk gets only the pages after the last story.

**What is left.** A kill still loses what came since the last save. Saving when a story arrives would put an edition's time on the disk, which ties the home to a feed (R21).
Writing only after a change, and otherwise touching the file, leaks the same through its time of birth.
A follow before the passphrase is still not kept if version 0.3 wrote the file last, which has no public key. `follow` says so.

**Cost.** A client that keeps follows writes up to 2.8 GB a day, where it wrote 40 MB. On a full disk whose file of stories is full too, a new follow is reported as not saved.

**Tests.** End to end, `keeping::a_client_that_has_run_for_long_still_saves_every_few_seconds`. In the SDK, `a_full_disk_takes_only_pages_that_hold_no_story`.
What is left is shown by `known_bug_b56_…` and `known_bug_k49_…`, beside the first.
